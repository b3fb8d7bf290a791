@NullMarked
package io.tierlog.server.session;

import org.jspecify.annotations.NullMarked;
