@NullMarked
package io.tierlog.tiering.segment;

import org.jspecify.annotations.NullMarked;
