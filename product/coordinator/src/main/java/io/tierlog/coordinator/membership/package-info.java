@NullMarked
package io.tierlog.coordinator.membership;

import org.jspecify.annotations.NullMarked;
