package io.tierlog.metadata.placement;

import io.tierlog.common.PartitionId;
import java.util.List;

/** The assignment of one partition, with the preferred leader first, and its recent ingest rate. */
public record PartitionLoad(PartitionId partitionId, List<Integer> replicas, double bytesPerSecond) {}
