@NullMarked
package io.tierlog.benchmark.measure;

import org.jspecify.annotations.NullMarked;
