@NullMarked
package io.tierlog.broker.partition;

import org.jspecify.annotations.NullMarked;
