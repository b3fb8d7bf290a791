package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The active controller's moving average of each partition's ingest, in bytes per second. It is derived from the committed
 * offsets and the record size of the last uploaded segment, so brokers measure nothing for it. Owned by one thread.
 */
public final class PartitionRates {
    private static final long SAMPLE_INTERVAL_MS = 5_000;
    private static final double AVERAGING_MS = 30_000;

    /** The record size of a partition that has uploaded nothing yet. */
    private static final double ASSUMED_RECORD_BYTES = 1_000;

    private static final double IDLE_BYTES_PER_SECOND = 1;

    /** The intervals of which a live rate is the median. A load that has ended, or has just begun, counts after three of them. */
    private static final int LIVE_INTERVAL_COUNT = 5;

    /** {@code intervalRates} has the records per second of the latest intervals. */
    private record Sample(
            int leaderEpoch, long endOffset, double recordBytes, double recordsPerSecond, List<Double> intervalRates) {
        double computeLiveRate() {
            return intervalRates.isEmpty()
                    ? 0
                    : recordBytes * intervalRates.stream().sorted().toList().get((intervalRates.size() - 1) / 2);
        }
    }

    /** The rates by which replicas are placed, as of one sample. Thread-safe. */
    interface LiveRates {
        /** Returns the bytes per second of the partitions that are not idle. */
        Map<PartitionId, Double> computeRates();
    }

    private Map<PartitionId, Sample> samples = Map.of();
    private Map<PartitionId, Double> bytesPerSecond = Map.of();
    private Map<Integer, Double> brokerTraffic = Map.of();
    private long sampleTimeMs;
    private long sampleCount;

    /** Takes a sample if one is due at the cluster time of {@code image}, and returns whether it did. It visits no idle partition. */
    public boolean sampleProgress(MetadataImage image, ProgressTable progress) {
        long elapsedMs = image.clusterTimeMs() - sampleTimeMs;
        if (elapsedMs < SAMPLE_INTERVAL_MS) {
            return false;
        }
        sampleTimeMs = image.clusterTimeMs();
        sampleCount++;
        Set<PartitionId> activeIds = progress.retainActivePartitions(image);
        Map<PartitionId, Sample> newSamples = new LinkedHashMap<>();
        Map<PartitionId, Double> rates = new LinkedHashMap<>();
        Map<Integer, Double> traffic = new HashMap<>();
        Stream.concat(activeIds.stream(), samples.keySet().stream().filter(id -> !activeIds.contains(id)))
                .forEach(partitionId -> {
                    Partition partition = image.getPartition(partitionId);
                    if (partition == null) {
                        return;
                    }
                    Sample sample = computeSample(
                            partitionId,
                            partition,
                            progress.getCommittedLog(image, partitionId).endOffset(),
                            elapsedMs);
                    double rate = sample.recordsPerSecond() * sample.recordBytes();
                    if (rate >= IDLE_BYTES_PER_SECOND || activeIds.contains(partitionId)) {
                        newSamples.put(partitionId, sample);
                        rates.put(partitionId, rate);
                        List<Integer> replicas = partition.state().replicas();
                        for (int brokerId : replicas) {
                            int transferCount = brokerId == partition.state().leaderId() ? replicas.size() : 1;
                            traffic.merge(brokerId, transferCount * rate, Double::sum);
                        }
                    }
                });
        samples = newSamples;
        bytesPerSecond = rates;
        brokerTraffic = traffic;
        return true;
    }

    /** Returns the rates of the partitions that are not idle. */
    public Map<PartitionId, Double> getBytesPerSecond() {
        return bytesPerSecond;
    }

    /** Returns the bytes per second that the broker received and replicated at the last sample. */
    public double getBrokerTraffic(int brokerId) {
        return brokerTraffic.getOrDefault(brokerId, 0.0);
    }

    LiveRates getLiveRates() {
        Map<PartitionId, Sample> currentSamples = samples;
        return () -> {
            Map<PartitionId, Double> rates = new LinkedHashMap<>();
            currentSamples.forEach((partitionId, sample) -> rates.put(partitionId, sample.computeLiveRate()));
            rates.values().removeIf(rate -> rate < IDLE_BYTES_PER_SECOND);
            return rates;
        };
    }

    ControllerRequest.IngestRates describeRates() {
        // The first sample precedes the leaders' reports, and the second has their offsets.
        return new ControllerRequest.IngestRates(
                sampleCount > 2,
                getLiveRates().computeRates().entrySet().stream()
                        .map(rate -> new ControllerRequest.IngestRate(rate.getKey(), rate.getValue()))
                        .toList());
    }

    private Sample computeSample(PartitionId partitionId, Partition partition, long committedOffset, long elapsedMs) {
        Sample previous = samples.get(partitionId);
        int leaderEpoch = partition.state().leaderEpoch();
        long endOffset = Math.max(
                Math.max(committedOffset, partition.state().getSkipTarget()),
                partition.remoteLog().endOffset());
        double rate = previous == null ? 0 : previous.recordsPerSecond();
        List<Double> intervalRates = previous == null ? List.of() : previous.intervalRates();
        // A recovery skips offsets, without a writable leader or together with an election.
        if (previous != null
                && previous.leaderEpoch() == leaderEpoch
                && partition.state().hasWritableLeader()) {
            double currentRate = Math.max(0, endOffset - previous.endOffset()) * 1000.0 / elapsedMs;
            rate += (currentRate - rate) * Math.min(1, elapsedMs / AVERAGING_MS);
            intervalRates = Stream.concat(Stream.of(currentRate), intervalRates.stream())
                    .limit(LIVE_INTERVAL_COUNT)
                    .toList();
        }
        double recordBytes = previous == null ? ASSUMED_RECORD_BYTES : previous.recordBytes();
        List<RemoteSegment> segments = partition.remoteLog().segments();
        if (!segments.isEmpty() && !segments.getLast().isCompacted()) {
            RemoteSegment segment = segments.getLast();
            recordBytes = (double) segment.sizeBytes() / Math.max(1, segment.endOffset() - segment.startOffset());
        }
        return new Sample(leaderEpoch, endOffset, recordBytes, rate, intervalRates);
    }
}
