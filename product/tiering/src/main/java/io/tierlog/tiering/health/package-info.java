@NullMarked
package io.tierlog.tiering.health;

import org.jspecify.annotations.NullMarked;
