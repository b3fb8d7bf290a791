@NullMarked
package io.tierlog.common.security;

import org.jspecify.annotations.NullMarked;
