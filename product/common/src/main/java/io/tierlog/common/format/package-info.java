@NullMarked
package io.tierlog.common.format;

import org.jspecify.annotations.NullMarked;
