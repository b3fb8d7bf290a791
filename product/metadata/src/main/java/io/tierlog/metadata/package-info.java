@NullMarked
package io.tierlog.metadata;

import org.jspecify.annotations.NullMarked;
