@NullMarked
package io.tierlog.systemtests.history;

import org.jspecify.annotations.NullMarked;
