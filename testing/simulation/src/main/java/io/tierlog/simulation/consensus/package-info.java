@NullMarked
package io.tierlog.simulation.consensus;

import org.jspecify.annotations.NullMarked;
