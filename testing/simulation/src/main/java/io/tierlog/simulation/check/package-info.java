@NullMarked
package io.tierlog.simulation.check;

import org.jspecify.annotations.NullMarked;
