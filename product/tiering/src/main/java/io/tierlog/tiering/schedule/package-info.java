@NullMarked
package io.tierlog.tiering.schedule;

import org.jspecify.annotations.NullMarked;
