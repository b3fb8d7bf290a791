@NullMarked
package io.tierlog.systemtests.history.checker;

import org.jspecify.annotations.NullMarked;
