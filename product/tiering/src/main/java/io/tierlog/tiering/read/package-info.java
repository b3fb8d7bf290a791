@NullMarked
package io.tierlog.tiering.read;

import org.jspecify.annotations.NullMarked;
