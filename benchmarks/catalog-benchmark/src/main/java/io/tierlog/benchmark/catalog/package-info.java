@NullMarked
package io.tierlog.benchmark.catalog;

import org.jspecify.annotations.NullMarked;
