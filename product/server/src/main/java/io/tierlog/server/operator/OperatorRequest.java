package io.tierlog.server.operator;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.link.CutoverStep;
import io.tierlog.link.LinkReport;
import io.tierlog.metadata.Hold;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.PartitionCopies;
import io.tierlog.metadata.rpc.UpgradeStatus;
import io.tierlog.tiering.OffsetLocation;
import io.tierlog.tiering.tail.StreamEnd;
import io.tierlog.tiering.verify.AuditObjectReader;
import io.tierlog.tiering.verify.BucketReport;
import io.tierlog.tiering.verify.ChainReport;
import io.tierlog.tiering.verify.SnapshotReport;
import io.tierlog.tiering.verify.TailListing;
import io.tierlog.tiering.verify.TailReport;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A request of the operator API, whose response has the type {@code R}. The simple class name is the operation's name on
 * the wire. To add an operation, add a record here and a
 * case in the broker's handler, and its permission in {@code AccessRules}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "operation")
public sealed interface OperatorRequest<R> {
    /** Describes brokers and partitions from the metadata of the broker that answers. Any broker answers it. */
    record DescribeCluster() implements OperatorRequest<ClusterDescription> {}

    /** Describes the replicas, the disk and the metrics of the broker that answers. */
    record DescribeBroker() implements OperatorRequest<BrokerDescription> {}

    /**
     * Uploads every committed record of the partitions that the answering broker leads.
     *
     * @param topic restricts the flush to one topic; null selects all topics
     * @param stopWrites for a full stop: also refuses further writes for 15 s, and records that everything is uploaded
     */
    record Flush(@Nullable String topic, boolean stopWrites, int timeoutMs) implements OperatorRequest<FlushResult> {}

    /**
     * Verifies the next segments of a partition's remote history. Any broker answers it.
     *
     * @param limitOffset from the previous report, or {@link Long#MAX_VALUE} in the first request
     */
    record VerifyChain(UUID topicId, int partitionIndex, long startOffset, long limitOffset)
            implements OperatorRequest<ChainReport> {}

    /** Compares the next page of the bucket's listing with the metadata log. Any broker answers it. */
    record InspectBucket(@Nullable String continuationToken) implements OperatorRequest<BucketReport> {}

    /** Compares the next page of the listing of the tail objects with the metadata log. Any broker answers it. */
    record ListTailObjects(@Nullable String continuationToken) implements OperatorRequest<TailListing> {}

    /** Returns the end of the tail stream that the receiving broker writes. */
    record DescribeTailStream() implements OperatorRequest<StreamEnd> {}

    /** Reads the first objects of {@code [startSequence, endSequence)} in a stream. Any broker answers it. */
    record VerifyTailObjects(long streamId, long startSequence, long endSequence)
            implements OperatorRequest<TailReport> {}

    /** Reads the metadata snapshots that a restore would use. Any broker answers it. */
    record VerifySnapshots() implements OperatorRequest<SnapshotReport> {}

    /** Any broker answers it with true, once the snapshots in the bucket have every change that a restore needs. */
    record ConfirmSnapshot() implements OperatorRequest<Boolean> {}

    /** Finds the local segment and the object that hold an offset. Any broker with a replica of the partition answers it. */
    record LocateOffset(String topic, int partitionIndex, long offset) implements OperatorRequest<OffsetLocation> {}

    /** Reports what a change of a topic's settings would delete now from the partitions that the answering broker leads. */
    record PreviewRetention(String topic, Map<String, String> settings, List<String> deletedSettings)
            implements OperatorRequest<RetentionPreviews> {}

    /** Describes the assignments, as the active controller has committed them. */
    record DescribePlacement() implements OperatorRequest<PlacementDescription> {}

    /** Returns the active controller's measurement of the partitions' ingest. Any broker answers it. */
    record DescribeRates() implements OperatorRequest<ControllerRequest.IngestRates> {}

    /** Starts reassignments that the planner has chosen, and defers the controller's own, also without a move. Any broker answers it with true. */
    record MoveReplicas(List<Target> moves) implements OperatorRequest<Boolean> {
        public static final int MAX_MOVE_COUNT = 64;

        /** The new assignment of one partition. */
        public record Target(PartitionId partitionId, List<Integer> replicas) {}
    }

    /** Excludes a broker from new assignments, or includes it again. Any broker answers it with true. */
    record SetBrokerDrained(int brokerId, boolean drained) implements OperatorRequest<Boolean> {}

    /** Removes the registration of a stopped broker without replicas. Any broker answers it with true. */
    record UnregisterBroker(int brokerId) implements OperatorRequest<Boolean> {}

    /** Any broker answers it with true, once it has applied all metadata that was committed before the request. */
    record ConfirmMetadata() implements OperatorRequest<Boolean> {}

    /** Undoes the pending deletion of a topic, and returns it. With {@code newName}, only a deleted topic is considered. */
    record UndeleteTopic(String topic, @Nullable String newName) implements OperatorRequest<PendingDeletionSummary> {}

    /** Ends the pending deletions of every topic that has or had the name {@code topic}. */
    record PurgeTopic(String topic) implements OperatorRequest<PurgeScope> {}

    /** Erases removed records from the answering broker's files. It fails with a retriable error while the bucket has some of {@code scope}. */
    record CompletePurge(PurgeScope scope) implements OperatorRequest<Boolean> {}

    /** Finds the first record, visible or hidden, at or after {@code timestamp} in each partition that the answering broker leads. */
    record FindRetainedOffsets(String topic, long timestamp) implements OperatorRequest<RetainedOffsets> {}

    record CreateHold(String topic, Hold hold) implements OperatorRequest<Boolean> {}

    record DeleteHold(String name) implements OperatorRequest<Boolean> {}

    record ListHolds() implements OperatorRequest<HoldList> {}

    /** Returns the events of the audit log that are not yet in an object. Any broker answers it. */
    record ReadRecentAuditEvents() implements OperatorRequest<AuditEvents> {}

    /** Lists the next objects of the audit log that may have events in {@code [fromMs, toMs)}. */
    record ListAuditObjects(
            long fromMs, long toMs, @Nullable String continuationToken)
            implements OperatorRequest<AuditObjectReader.NamePage> {}

    record ReadAuditObject(String name) implements OperatorRequest<AuditEvents> {}

    /** Describes the feature level and the nodes' releases, as the active controller has them. Any broker answers it. */
    record DescribeUpgrade() implements OperatorRequest<UpgradeStatus> {}

    /** Raises the feature level if every node supports the next one, and returns the new state. Any broker answers it. */
    record FinalizeUpgrade() implements OperatorRequest<UpgradeStatus> {}

    /** Allows object deletion, which is off after a restore. Any broker answers it with true. */
    record EnableDeletion() implements OperatorRequest<Boolean> {}

    /** Describes what the bucket and the running brokers hold of a partition without a writable leader. Any broker answers it. */
    record DescribeCopies(String topic, int partitionIndex) implements OperatorRequest<PartitionCopies> {}

    /** Turns the offsets of one segment object, as {@link VerifyChain} has reported them, into a gap. Any broker answers it with true. */
    record DiscardObject(String topic, int partitionIndex, long startOffset, long endOffset)
            implements OperatorRequest<Boolean> {}

    /** Gives up the records inside a partition's gaps that tail objects hold. Any broker answers it. */
    record DiscardTail(String topic, int partitionIndex, boolean validateOnly)
            implements OperatorRequest<ControllerRequest.DiscardedTail> {}

    /** Resumes a read-only partition after its longest surviving log, and returns the skipped offsets. Any broker answers it. */
    record RecoverPartition(
            String topic,
            int partitionIndex,
            @Nullable List<Integer> abandonedBrokerIds,
            @Nullable Boolean provenOnly,
            @Nullable Boolean keepUnproven,
            @Nullable Boolean skipUnreadable)
            implements OperatorRequest<OffsetRange> {
        /** Creates a request that is refused unless every broker is active. */
        public RecoverPartition(String topic, int partitionIndex) {
            this(topic, partitionIndex, null, null, null, null);
        }
    }

    /** Lists the segments of a partition that the answering broker has retained outside its log. */
    record ListRetainedFiles(String topic, int partitionIndex) implements OperatorRequest<RetainedFiles> {}

    /** Reads the next bytes of a file that {@link ListRetainedFiles} has named. */
    record ReadRetainedFile(String topic, int partitionIndex, String name, long position)
            implements OperatorRequest<RetainedFiles.Chunk> {}

    /** Checks the source, and creates a link or replaces its options. Any broker answers it. {@code clientSettings} hold credentials. */
    record CreateLink(
            String name,
            String sourceBootstrapServers,
            @Nullable Map<String, String> clientSettings,
            String topicPattern,
            long maxBytesPerSecond,
            boolean ageFromTimestamps,
            boolean replace)
            implements OperatorRequest<CreateLink.Result> {
        /** The source's topics that match. */
        public record Result(List<String> topics) {}

        @Override
        public String toString() {
            return "CreateLink[name=%s]".formatted(name);
        }
    }

    record DeleteLink(String name) implements OperatorRequest<Boolean> {}

    /** Describes one link or all, with the progress of the partitions that the answering broker copies. */
    record DescribeLinks(@Nullable String name) implements OperatorRequest<LinkReport> {}

    /** Makes one attempt to promote one topic of a link, or all. The active broker with the lowest id answers it. */
    record PromoteLink(String name, @Nullable String topic) implements OperatorRequest<CutoverStep> {}

    /** Like {@link PromoteLink}, for a reversal. */
    record ReverseLink(String name, @Nullable String topic) implements OperatorRequest<CutoverStep> {}
}
