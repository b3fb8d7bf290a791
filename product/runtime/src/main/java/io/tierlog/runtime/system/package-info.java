@NullMarked
package io.tierlog.runtime.system;

import org.jspecify.annotations.NullMarked;
