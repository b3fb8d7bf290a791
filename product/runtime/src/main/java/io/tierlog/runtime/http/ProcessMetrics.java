package io.tierlog.runtime.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tierlog.common.Metrics;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;

/** The metrics of the JVM and of its process. */
final class ProcessMetrics {
    private ProcessMetrics() {}

    static void registerMetrics(Metrics metrics) {
        Runtime runtime = Runtime.getRuntime();
        metrics.registerGauge("jvm_heap_used_bytes", "Heap in use, garbage included", () ->
                (double) (runtime.totalMemory() - runtime.freeMemory()));
        metrics.registerGauge("jvm_heap_max_bytes", "The heap limit", runtime::maxMemory);
        metrics.registerGauge("jvm_threads", "Platform threads", ManagementFactory.getThreadMXBean()::getThreadCount);
        for (BufferPoolMXBean pool : ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class)) {
            metrics.registerGauge(
                    "jvm_buffer_bytes", "Direct and mapped memory that the JVM accounts for", pool::getMemoryUsed);
        }
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            metrics.registerCounter(
                    "jvm_gc_seconds_total{collector=\"" + collector.getName() + "\"}",
                    "Time spent in garbage collection",
                    () -> collector.getCollectionTime() / 1e3);
        }
        metrics.registerGauge(
                "process_start_time_seconds",
                "When the process started, as Unix time",
                () -> ManagementFactory.getRuntimeMXBean().getStartTime() / 1e3);
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            metrics.registerCounter(
                    "process_cpu_seconds_total", "CPU time of the process", () -> system.getProcessCpuTime() / 1e9);
            metrics.registerGauge("process_open_files", "Open file descriptors", system::getOpenFileDescriptorCount);
            metrics.registerGauge(
                    "process_max_files", "The limit of open file descriptors", system::getMaxFileDescriptorCount);
        }
    }
}
