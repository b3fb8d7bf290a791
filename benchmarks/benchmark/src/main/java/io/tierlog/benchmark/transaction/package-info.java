/** The closed-loop benchmark of transactions. */
@NullMarked
package io.tierlog.benchmark.transaction;

import org.jspecify.annotations.NullMarked;
