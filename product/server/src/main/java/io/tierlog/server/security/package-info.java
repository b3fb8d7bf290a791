@NullMarked
package io.tierlog.server.security;

import org.jspecify.annotations.NullMarked;
