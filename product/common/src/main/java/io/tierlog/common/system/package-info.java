@NullMarked
package io.tierlog.common.system;

import org.jspecify.annotations.NullMarked;
