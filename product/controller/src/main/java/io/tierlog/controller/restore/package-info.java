@NullMarked
package io.tierlog.controller.restore;

import org.jspecify.annotations.NullMarked;
