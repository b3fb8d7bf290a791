@NullMarked
package io.tierlog.runtime.security;

import org.jspecify.annotations.NullMarked;
