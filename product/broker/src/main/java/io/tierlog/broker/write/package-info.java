@NullMarked
package io.tierlog.broker.write;

import org.jspecify.annotations.NullMarked;
