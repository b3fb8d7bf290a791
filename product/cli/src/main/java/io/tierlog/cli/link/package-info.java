@NullMarked
package io.tierlog.cli.link;

import org.jspecify.annotations.NullMarked;
