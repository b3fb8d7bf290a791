@NullMarked
package io.tierlog.cli.recovery;

import org.jspecify.annotations.NullMarked;
