@NullMarked
package io.tierlog.server.bucket;

import org.jspecify.annotations.NullMarked;
