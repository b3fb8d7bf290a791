@NullMarked
package io.tierlog.cli;

import org.jspecify.annotations.NullMarked;
