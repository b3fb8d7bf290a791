@NullMarked
package io.tierlog.broker.health;

import org.jspecify.annotations.NullMarked;
