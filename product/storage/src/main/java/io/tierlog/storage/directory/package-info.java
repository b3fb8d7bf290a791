@NullMarked
package io.tierlog.storage.directory;

import org.jspecify.annotations.NullMarked;
