@NullMarked
package io.tierlog.server.produce;

import org.jspecify.annotations.NullMarked;
