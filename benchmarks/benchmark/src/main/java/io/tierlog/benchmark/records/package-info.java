@NullMarked
package io.tierlog.benchmark.records;

import org.jspecify.annotations.NullMarked;
