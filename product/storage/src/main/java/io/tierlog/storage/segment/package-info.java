@NullMarked
package io.tierlog.storage.segment;

import org.jspecify.annotations.NullMarked;
