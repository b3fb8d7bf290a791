@NullMarked
package io.tierlog.controller.standby;

import org.jspecify.annotations.NullMarked;
