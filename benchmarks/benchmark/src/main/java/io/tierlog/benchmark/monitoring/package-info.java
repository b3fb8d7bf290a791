/** The cost of metrics and of the status page. */
@org.jspecify.annotations.NullMarked
package io.tierlog.benchmark.monitoring;
