@NullMarked
package io.tierlog.kafkapeer;

import org.jspecify.annotations.NullMarked;
