@NullMarked
package io.tierlog.tiering.pressure;

import org.jspecify.annotations.NullMarked;
