@NullMarked
package io.tierlog.server.api;

import org.jspecify.annotations.NullMarked;
