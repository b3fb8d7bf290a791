package io.tierlog.systemtests.history.event;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a history: a call of a stock client, with its outcome. Times are nanoseconds on one monotonic clock. A
 * partition is an index into {@link Header#partitions}, followed by those of the {@link PartitionCreation} events.
 */
public sealed interface Event {
    /** The offset or identifier of a call that returned none. */
    int NONE = -1;

    enum Role {
        /** acks=all; retries until it succeeds. */
        IDEMPOTENT_PRODUCER,
        /** acks=all without retries, so that every error of a broker reaches the history. */
        SINGLE_ATTEMPT_PRODUCER,
        /** acks=1 without retries. */
        LEADER_ACKNOWLEDGED_PRODUCER,
        LIVE_CONSUMER,
        /** A live consumer with {@code read_committed}. The other roles use {@code read_uncommitted}. */
        COMMITTED_CONSUMER,
        /** All members of a group read under the group's name. */
        CONSUMER_GROUP,
        SEEKING_CONSUMER,
        /** Reads every partition through readers, which serve only what is uploaded. */
        READER_CONSUMER,
        /** Reads every partition from its start, after the load. */
        FINAL_CONSUMER
    }

    enum QueryKind {
        EARLIEST,
        LATEST,
        /** The latest offset for {@code read_committed}. */
        LATEST_STABLE,
        EARLIEST_LOCAL,
        LATEST_TIERED,
        MAX_TIMESTAMP,
        TIMESTAMP
    }

    /** {@code retentionMs} is {@link #NONE} for unlimited retention. */
    record Partition(String topic, int index, long retentionMs) {
        @Override
        public String toString() {
            return topic + "-" + index;
        }
    }

    record Failure(String exceptionName, boolean retriable, String message) {}

    /** A call with its start, its end and, if it did not succeed, its failure. */
    sealed interface Call extends Event {
        long startNanos();

        long endNanos();

        @Nullable
        Failure failure();
    }

    /** The first event. {@code startTimeMs} is the wall-clock time of nanosecond 0. */
    record Header(long startTimeMs, long requestTimeoutMs, Partition[] partitions) implements Event {}

    record ClientStart(String client, Role role) implements Event {}

    /** The members of the group {@code client} have {@code group.protocol=consumer}. */
    record ConsumerProtocolStart(String client) implements Event {}

    /** CreatePartitions was called for the next partition. */
    record PartitionCreation(long timeNanos, Partition partition) implements Event {}

    /** A running broker was killed, or lost power, between {@code startNanos} and {@code endNanos}. A graceful stop is no crash. */
    record BrokerCrash(int brokerId, long startNanos, long endNanos) implements Event {}

    /** A broker's metadata had this ISR, and the previous answer for the partition another one. */
    record IsrChange(int partition, long timeNanos, int[] brokerIds) implements Event {}

    /** Several disks were lost or rolled back. The {@link StoredObject}, {@link StoredTail} and {@link StoredRecords} of that time survived. */
    record DiskLoss(long timeNanos) implements Event {}

    /** A complete segment object with the offsets {@code [startOffset, endOffset)}. */
    record StoredObject(int partition, long timeNanos, long startOffset, long endOffset) implements Event {}

    /** A section of a tail object with the offsets {@code [startOffset, endOffset)}. */
    record StoredTail(int partition, long timeNanos, long startOffset, long endOffset) implements Event {}

    /** The store and the leaders had no fault for two seconds, and the brokers were then killed for the next {@link DiskLoss}. */
    record HealthyKill(long timeNanos) implements Event {}

    /** Every broker has applied {@code remote.ack.enable=true} to the partition. */
    record RemoteAckStart(int partition, long timeNanos) implements Event {}

    /** Every topic has {@code remote.ack.enable=true} throughout the history, so no gap excuses the loss of anything acknowledged, or returned by {@code read_committed}. */
    record RemoteAckOnly() implements Event {}

    /** Records at consecutive offsets on one disk. */
    record StoredRecords(int partition, long timeNanos, long firstOffset, int[] recordIds) implements Event {}

    /** The cluster reported {@code [startOffset, endOffset)} as lost. The partition is {@link #NONE} in the offsets topic. */
    record Gap(int partition, long timeNanos, long startOffset, long endOffset) implements Event {}

    /** {@code restore} ran while every node was stopped. It may lower the earliest offsets. */
    record Restore(long timeNanos) implements Event {}

    /** DeleteRecords or DeleteTopics was answered for records that a hold has covered since {@code holdNanos}. */
    record HeldRemoval(String topic, long holdNanos, long endNanos, boolean accepted) implements Event {}

    /**
     * A topic with the offsets {@code [0, endOffset)} was purged below {@code purgedEndOffset}, deleted, undeleted and read.
     *
     * @param readOffsets the offsets that had their original values
     */
    record Undelete(
            String topic, long startNanos, long endNanos, long purgedEndOffset, long endOffset, long[] readOffsets)
            implements Event {}

    /** The producers were told to stop. Faults must have ended. */
    record LoadEnd(long timeNanos) implements Event {}

    /** Every send has its outcome. Whatever is committed now must be read by the final and the live consumers. */
    record FinalReadStart(long timeNanos) implements Event {}

    /** The last event of a complete history. */
    record HistoryEnd() implements Event {}

    /**
     * Record identifiers are dense, and increase in each producer's send order. A success has no offset if the broker
     * answered a late retry with DUPLICATE_SEQUENCE_NUMBER.
     */
    record Send(
            String client,
            int partition,
            long startNanos,
            long endNanos,
            int recordId,
            int checksum,
            long timestamp,
            long offset,
            @Nullable Failure failure)
            implements Call {}

    /**
     * Records that one poll returned at consecutive offsets, in one leader epoch.
     *
     * @param position the offset that the consumer asked for
     * @param checksum the {@link Checksums#appendChecksum} of the records' checksums
     */
    record Read(
            String client,
            int partition,
            long startNanos,
            long endNanos,
            long position,
            long firstOffset,
            int leaderEpoch,
            boolean fromFollower,
            int[] recordIds,
            long checksum)
            implements Event {
        public long getEndOffset() {
            return firstOffset + recordIds.length;
        }
    }

    /** A poll reported {@code offset} as out of range, or as truncated. */
    record OutOfRange(String client, int partition, long startNanos, long endNanos, long offset, boolean truncated)
            implements Event {}

    record FailedPoll(String client, long startNanos, long endNanos, Failure failure) implements Call {
        /** Returns whether the failure is the client's own {@code java-position-race} of {@code docs/known-issues.md}. */
        public boolean hasPositionRace() {
            return failure.exceptionName().equals("IllegalStateException")
                    && failure.message().startsWith("Cannot set a new position without a valid current position");
        }
    }

    /** ListOffsets. {@code targetTimestamp} is the parameter of {@link QueryKind#TIMESTAMP}. */
    record OffsetQuery(
            QueryKind kind,
            int partition,
            long startNanos,
            long endNanos,
            long targetTimestamp,
            long offset,
            long timestamp,
            @Nullable Failure failure)
            implements Call {}

    record DeleteRecords(
            int partition,
            long startNanos,
            long endNanos,
            long beforeOffset,
            long lowWatermark,
            @Nullable Failure failure)
            implements Call {}

    /** A request of a user who has no permission for it. */
    record UnauthorizedCall(
            String api,
            int partition,
            long startNanos,
            long endNanos,
            @Nullable Failure failure) implements Call {}

    /**
     * @param assignmentNanos when the member received the partition
     * @param commitId unique per call; it travels as the commit's metadata
     */
    record Commit(
            String group,
            int partition,
            long assignmentNanos,
            long startNanos,
            long endNanos,
            long commitId,
            long offset,
            @Nullable Failure failure)
            implements Call {}

    record CommitFetch(
            String group,
            int partition,
            long startNanos,
            long endNanos,
            long commitId,
            long offset,
            @Nullable Failure failure)
            implements Call {}

    /** An operator call was acknowledged, so the audit log must have it. */
    record AuditedChange(String operation, String topic, long startNanos) implements Event {}

    /** One change in the audit log, which is read after the load. */
    record AuditEntry(String operation, String resource) implements Event {}

    enum EntityKind {
        USER,
        ACL_BINDING,
        QUOTA,
        GROUP_OFFSET
    }

    /** The only creation of an entity, or its only deletion, which follows it. */
    record EntityChange(
            EntityKind kind,
            String name,
            boolean creation,
            long startNanos,
            long endNanos,
            @Nullable Failure failure) implements Call {}

    /** An entity that exists after the load. */
    record Entity(EntityKind kind, String name) implements Event {}

    /** A record of the partition with {@code LogAppendTime} was acknowledged with {@code timestamp}. */
    record AppendTimeSend(long timeNanos, long offset, long timestamp) implements Event {}

    /** A record of that partition, which is read once after the load. */
    record AppendTimeRead(long offset, long timestamp) implements Event {}

    /** The workloads that have their own topics, and their own partition indexes. */
    enum Workload {
        COMPACTED,
        TRANSACTIONAL,
        APPEND_TIME
    }

    /** A {@link Gap} in a partition of a {@link Workload}. */
    record WorkloadGap(Workload workload, int partition, long startOffset, long endOffset) implements Event {}

    /** An event of the compacted partition, which has one writer. */
    sealed interface KeyEvent extends Event {
        long DELETE_RETENTION_MS = 10_000;

        /** The start of the names of the consumers that scan it. */
        String CLIENT_PREFIX = "keys-";
    }

    /** Precedes the send. The record's timestamp is {@code sequence}, which also identifies a tombstone. */
    record KeyWrite(int sequence, String key, @Nullable String value) implements KeyEvent {}

    /** The outcome of a {@link KeyWrite}. */
    record KeySend(
            int sequence,
            long startNanos,
            long endNanos,
            long offset,
            @Nullable Failure failure) implements Call {}

    /** A complete read from offset 0 to {@code endOffset}, which was the latest offset at its start. */
    record KeyScan(
            String client,
            boolean throughReaders,
            long startNanos,
            long endNanos,
            long endOffset,
            long[] offsets,
            int[] sequences,
            long checksum)
            implements KeyEvent {
        public long getFirstOffset() {
            return offsets.length == 0 ? NONE : offsets[0];
        }
    }

    /** An event of the transactions. Each writes one record to each partition, and sends its id as the offset of its client's group. */
    sealed interface TransactionEvent extends Event {
        /** The consumer that starts after the load, when the leaders have no local record. */
        String FINAL_CLIENT = "transactions-cold";
    }

    /** Ids are dense and in the order of these events. {@code predecessorId} is the previous transaction of the producer instance. */
    record TransactionStart(String client, int transactionId, int predecessorId) implements TransactionEvent {}

    /** Every broker has applied {@code remote.ack.enable=true} to the topics of the later transactions. */
    record TransactionRemoteAckStart() implements TransactionEvent {}

    /** A send was acknowledged. */
    record TransactionWrite(int transactionId, int partition, long offset) implements TransactionEvent {}

    /** Precedes the call of {@code commitTransaction}. */
    record TransactionCommitRequest(int transactionId) implements TransactionEvent {}

    record TransactionCommit(String client, long timeNanos, int transactionId) implements TransactionEvent {}

    /** A call failed, and a new instance replaces the producer. */
    record TransactionFailure(String client, long timeNanos, Failure failure) implements TransactionEvent {}

    /** A {@code read_committed} consumer received a record. */
    record TransactionRead(String client, long timeNanos, int partition, long offset, int transactionId)
            implements TransactionEvent {}

    record TransactionReadEnd(String client, long timeNanos, boolean reachedEnd) implements TransactionEvent {}

    /**
     * @param allClosed whether the transactions that were left open have been aborted in time
     * @param allEvicted whether the leaders had no local record when the last consumer started
     */
    record TransactionsEnd(long timeNanos, boolean allClosed, boolean allEvicted, Map<String, Long> groupOffsets)
            implements TransactionEvent {}
}
