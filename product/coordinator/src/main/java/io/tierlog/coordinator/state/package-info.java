@NullMarked
package io.tierlog.coordinator.state;

import org.jspecify.annotations.NullMarked;
