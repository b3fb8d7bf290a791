@NullMarked
package io.tierlog.cli.placement;

import org.jspecify.annotations.NullMarked;
