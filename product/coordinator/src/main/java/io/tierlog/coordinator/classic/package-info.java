@NullMarked
package io.tierlog.coordinator.classic;

import org.jspecify.annotations.NullMarked;
