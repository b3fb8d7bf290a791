@NullMarked
package io.tierlog.tiering.upload;

import org.jspecify.annotations.NullMarked;
