@NullMarked
package io.tierlog.objectstore;

import org.jspecify.annotations.NullMarked;
