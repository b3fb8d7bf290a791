@NullMarked
package io.tierlog.systemtests.history.recorder;

import org.jspecify.annotations.NullMarked;
