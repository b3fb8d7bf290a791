@NullMarked
package io.tierlog.common;

import org.jspecify.annotations.NullMarked;
