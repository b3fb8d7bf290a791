@NullMarked
package io.tierlog.storage.log;

import org.jspecify.annotations.NullMarked;
