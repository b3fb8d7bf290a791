@NullMarked
package io.tierlog.coordinator.consumer;

import org.jspecify.annotations.NullMarked;
