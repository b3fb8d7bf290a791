@NullMarked
package io.tierlog.storage.batch;

import org.jspecify.annotations.NullMarked;
