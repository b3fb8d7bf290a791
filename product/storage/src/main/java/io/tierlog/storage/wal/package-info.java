@NullMarked
package io.tierlog.storage.wal;

import org.jspecify.annotations.NullMarked;
