@NullMarked
package io.tierlog.server.network;

import org.jspecify.annotations.NullMarked;
