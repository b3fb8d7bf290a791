@NullMarked
package io.tierlog.simulation.cluster;

import org.jspecify.annotations.NullMarked;
