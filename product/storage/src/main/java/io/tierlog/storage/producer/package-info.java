@NullMarked
package io.tierlog.storage.producer;

import org.jspecify.annotations.NullMarked;
