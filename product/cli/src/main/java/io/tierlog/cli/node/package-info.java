@NullMarked
package io.tierlog.cli.node;

import org.jspecify.annotations.NullMarked;
