@NullMarked
package io.tierlog.common.io;

import org.jspecify.annotations.NullMarked;
