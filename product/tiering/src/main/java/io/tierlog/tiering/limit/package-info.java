@NullMarked
package io.tierlog.tiering.limit;

import org.jspecify.annotations.NullMarked;
