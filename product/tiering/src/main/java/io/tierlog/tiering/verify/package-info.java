@NullMarked
package io.tierlog.tiering.verify;

import org.jspecify.annotations.NullMarked;
