@NullMarked
package io.tierlog.server.fetch;

import org.jspecify.annotations.NullMarked;
