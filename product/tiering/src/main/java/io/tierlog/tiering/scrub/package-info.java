@NullMarked
package io.tierlog.tiering.scrub;

import org.jspecify.annotations.NullMarked;
