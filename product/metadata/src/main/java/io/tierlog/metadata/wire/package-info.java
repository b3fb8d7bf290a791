@NullMarked
package io.tierlog.metadata.wire;

import org.jspecify.annotations.NullMarked;
