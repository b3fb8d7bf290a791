@NullMarked
package io.tierlog.broker.routing;

import org.jspecify.annotations.NullMarked;
