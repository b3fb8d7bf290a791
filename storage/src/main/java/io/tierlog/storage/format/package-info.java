@NullMarked
package io.tierlog.storage.format;

import org.jspecify.annotations.NullMarked;
