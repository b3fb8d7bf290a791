@NullMarked
package io.tierlog.benchmark.cli;

import org.jspecify.annotations.NullMarked;
