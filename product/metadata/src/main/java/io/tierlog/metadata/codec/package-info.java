@NullMarked
package io.tierlog.metadata.codec;

import org.jspecify.annotations.NullMarked;
