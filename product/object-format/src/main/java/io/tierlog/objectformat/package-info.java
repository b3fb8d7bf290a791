@NullMarked
package io.tierlog.objectformat;

import org.jspecify.annotations.NullMarked;
