package io.tierlog.server.operator;

import io.tierlog.common.PartitionId;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/**
 * The outcome of a flush on one broker, for each partition that it led when the request arrived. A caller that needs
 * every partition flushed compares the union of {@code flushedPartitions} with the cluster description, since
 * leadership can move between its requests.
 */
public record FlushResult(List<PartitionId> flushedPartitions, List<Failure> failures) {
    /** A partition whose flush was refused or timed out. */
    public record Failure(PartitionId partitionId, String topic, Errors error, String message) {}
}
