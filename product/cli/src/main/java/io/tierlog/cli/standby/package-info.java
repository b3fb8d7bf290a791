/** The commands for a second site. */
@NullMarked
package io.tierlog.cli.standby;

import org.jspecify.annotations.NullMarked;
