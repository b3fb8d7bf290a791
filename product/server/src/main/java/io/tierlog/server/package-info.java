@NullMarked
package io.tierlog.server;

import org.jspecify.annotations.NullMarked;
