@NullMarked
package io.tierlog.broker;

import org.jspecify.annotations.NullMarked;
