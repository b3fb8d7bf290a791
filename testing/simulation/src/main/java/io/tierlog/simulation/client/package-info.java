@NullMarked
package io.tierlog.simulation.client;

import org.jspecify.annotations.NullMarked;
