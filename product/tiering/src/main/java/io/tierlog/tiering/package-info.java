@NullMarked
package io.tierlog.tiering;

import org.jspecify.annotations.NullMarked;
