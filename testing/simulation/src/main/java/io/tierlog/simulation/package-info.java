@NullMarked
package io.tierlog.simulation;

import org.jspecify.annotations.NullMarked;
