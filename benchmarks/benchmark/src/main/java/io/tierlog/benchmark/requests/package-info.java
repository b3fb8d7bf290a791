@NullMarked
package io.tierlog.benchmark.requests;

import org.jspecify.annotations.NullMarked;
