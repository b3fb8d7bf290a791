@NullMarked
package io.tierlog.cli.operator;

import org.jspecify.annotations.NullMarked;
