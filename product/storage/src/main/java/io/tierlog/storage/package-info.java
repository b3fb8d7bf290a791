@NullMarked
package io.tierlog.storage;

import org.jspecify.annotations.NullMarked;
