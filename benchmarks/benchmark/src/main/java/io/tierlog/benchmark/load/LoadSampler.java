package io.tierlog.benchmark.load;

import io.tierlog.benchmark.measure.Timeline;
import io.tierlog.benchmark.measure.UploadLag;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The loops that sample the generator's CPU time and the upload lag. Each runs on its own thread until interrupted. */
final class LoadSampler {
    private static final Logger LOG = LoggerFactory.getLogger(LoadSampler.class);
    private static final Duration UPLOAD_SAMPLE_INTERVAL = Duration.ofSeconds(2);

    private LoadSampler() {}

    static void sampleCpuTime(Timeline timeline) {
        try {
            long previousNanos = getCpuNanos();
            for (int second = timeline.getCurrentSecond(); ; second++) {
                timeline.waitUntilSecond(second + 1);
                long cpuNanos = getCpuNanos();
                timeline.recordCpuTime(second, cpuNanos - previousNanos);
                previousNanos = cpuNanos;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    static void sampleUploadLag(
            LoadContext context, TopicAdmin admin, Producers producers, Map<TopicPartition, Long> startOffsets) {
        List<TopicPartition> partitions = List.copyOf(startOffsets.keySet());
        try {
            while (!context.closed) {
                Thread.sleep(UPLOAD_SAMPLE_INTERVAL);
                try {
                    Map<TopicPartition, Long> tieredOffsets = admin.listOffsets(partitions, OffsetSpec.latestTiered());
                    context.timeline.recordUploadSample(
                            createSample(context, producers.getBatchSizeRatio(), startOffsets, tieredOffsets));
                } catch (ExecutionException e) {
                    LOG.debug("Skipping an upload lag sample", e);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static UploadLag.Sample createSample(
            LoadContext context,
            double batchSizeRatio,
            Map<TopicPartition, Long> startOffsets,
            Map<TopicPartition, Long> tieredOffsets) {
        double bytesPerRecord = batchSizeRatio * context.config.getRecordBytes();
        long segmentBytes = context.config.getSegmentBytes();
        long lagBytes = 0;
        long backlogBytes = 0;
        long uploadedCount = 0;
        for (Map.Entry<TopicPartition, Long> entry : startOffsets.entrySet()) {
            long remoteEndOffset = Math.max(entry.getValue(), tieredOffsets.getOrDefault(entry.getKey(), -1L) + 1);
            long lagCount = Math.max(
                    0, context.verifier.getAcknowledgedEndOffset(entry.getKey().partition()) - remoteEndOffset);
            long partitionLagBytes = (long) (lagCount * bytesPerRecord);
            lagBytes += partitionLagBytes;
            backlogBytes += Math.max(0, partitionLagBytes - segmentBytes);
            uploadedCount += remoteEndOffset - entry.getValue();
        }
        return new UploadLag.Sample(lagBytes, backlogBytes, uploadedCount * context.config.getRecordBytes(), (long)
                (context.acknowledgedCount.sum() * bytesPerRecord));
    }

    private static long getCpuNanos() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toNanos();
    }
}
