@NullMarked
package io.tierlog.localstore;

import org.jspecify.annotations.NullMarked;
