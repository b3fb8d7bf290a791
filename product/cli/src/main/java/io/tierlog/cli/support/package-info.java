@NullMarked
package io.tierlog.cli.support;

import org.jspecify.annotations.NullMarked;
