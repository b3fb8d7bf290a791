@NullMarked
package io.tierlog.tiering.tail;

import org.jspecify.annotations.NullMarked;
