@NullMarked
package io.tierlog.metadata.access;

import org.jspecify.annotations.NullMarked;
