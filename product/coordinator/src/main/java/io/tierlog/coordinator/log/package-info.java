@NullMarked
package io.tierlog.coordinator.log;

import org.jspecify.annotations.NullMarked;
