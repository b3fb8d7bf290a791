@NullMarked
package io.tierlog.simulatedio;

import org.jspecify.annotations.NullMarked;
