@NullMarked
package io.tierlog.benchmark.report;

import org.jspecify.annotations.NullMarked;
