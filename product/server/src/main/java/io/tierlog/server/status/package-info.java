@NullMarked
package io.tierlog.server.status;

import org.jspecify.annotations.NullMarked;
