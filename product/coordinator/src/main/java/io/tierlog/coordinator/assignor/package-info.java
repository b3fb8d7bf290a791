@NullMarked
package io.tierlog.coordinator.assignor;

import org.jspecify.annotations.NullMarked;
