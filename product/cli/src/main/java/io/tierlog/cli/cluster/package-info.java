@NullMarked
package io.tierlog.cli.cluster;

import org.jspecify.annotations.NullMarked;
