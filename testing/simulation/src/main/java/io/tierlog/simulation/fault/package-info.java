@NullMarked
package io.tierlog.simulation.fault;

import org.jspecify.annotations.NullMarked;
