@NullMarked
package io.tierlog.systemtests.history.event;

import org.jspecify.annotations.NullMarked;
