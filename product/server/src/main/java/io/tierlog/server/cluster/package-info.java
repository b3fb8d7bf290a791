@NullMarked
package io.tierlog.server.cluster;

import org.jspecify.annotations.NullMarked;
