@NullMarked
package io.tierlog.metadata.placement;

import org.jspecify.annotations.NullMarked;
