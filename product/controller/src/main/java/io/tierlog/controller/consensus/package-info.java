@NullMarked
package io.tierlog.controller.consensus;

import org.jspecify.annotations.NullMarked;
