@NullMarked
package io.tierlog.tiering.context;

import org.jspecify.annotations.NullMarked;
