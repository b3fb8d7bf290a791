@NullMarked
package io.tierlog.tiering.retention;

import org.jspecify.annotations.NullMarked;
