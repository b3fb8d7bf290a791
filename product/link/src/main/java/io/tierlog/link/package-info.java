@NullMarked
package io.tierlog.link;

import org.jspecify.annotations.NullMarked;
