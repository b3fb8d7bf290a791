@NullMarked
package io.tierlog.coordinator;

import org.jspecify.annotations.NullMarked;
