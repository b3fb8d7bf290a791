@NullMarked
package io.tierlog.tiering.format;

import org.jspecify.annotations.NullMarked;
