package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailStream;
import io.tierlog.metadata.TailStream.Status;
import io.tierlog.metadata.TailStreams;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/** The life cycle of the streams of tail objects. */
public final class TailDecisions {
    /** How long an election that does not depend on the store waits for a seal. */
    private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(3);

    /** How long an election waits for a running broker to replace its stream, before it abandons that stream. */
    private static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(10);

    private final PendingEntry entry;

    TailDecisions(PendingEntry entry) {
        this.entry = entry;
    }

    /** Abandons the streams whose brokers have left, and trims the redundant sealed ones. */
    public void evaluateStreams() {
        MetadataImage image = entry.getImage();
        for (TailStream stream : image.tail().streams().values()) {
            if (stream.isWritable() && !isRunning(stream.brokerId(), stream.brokerEpoch())) {
                changeStatus(stream, Status.ABANDONED);
            } else if (stream.status() == Status.SEALED
                    && stream.trimSequence() < stream.endSequence()
                    && stream.extents().stream().noneMatch(extent -> isRequired(stream, extent, image))) {
                entry.addRecord(new MetadataRecord.TailStreamTrimmed(stream.streamId(), stream.endSequence()));
            }
        }
    }

    /** Abandons the streams that may hold records of a partition without a writable leader, and returns whether all are sealed. */
    public boolean abandonStreams(PartitionId partitionId) {
        List<TailStream> streams = entry.getImage().tail().listUnsealedStreams(partitionId);
        streams.stream().filter(TailStream::isWritable).forEach(stream -> changeStatus(stream, Status.ABANDONED));
        return streams.isEmpty();
    }

    /**
     * Like {@link #abandonStreams}, but a running broker writes to its stream until it has the next one. That takes a quorum and two
     * snapshots, for which its other partitions must not wait.
     */
    boolean replaceStreams(PartitionId partitionId) {
        List<TailStream> streams = entry.getImage().tail().listUnsealedStreams(partitionId);
        for (TailStream stream : streams) {
            if (!stream.isWritable()) {
                continue;
            }
            if (!isRunning(stream.brokerId(), stream.brokerEpoch())
                    || (stream.status() == Status.RETIRED && hasExpired(stream, REPLACEMENT_TIMEOUT))) {
                changeStatus(stream, Status.ABANDONED);
            } else if (stream.status() == Status.OPEN) {
                changeStatus(stream, Status.RETIRED);
            }
        }
        return streams.isEmpty();
    }

    /**
     * Like {@link #abandonStreams}, but only for the brokers that have ended or are fenced. A stream counts as sealed after {@link
     * #SEAL_TIMEOUT} without progress, so that a store outage does not block the caller.
     */
    boolean abandonEndedStreams(PartitionId partitionId) {
        boolean isComplete = true;
        for (TailStream stream : entry.getImage().tail().listUnsealedStreams(partitionId)) {
            if (isRunning(stream.brokerId(), stream.brokerEpoch())) {
                continue;
            }
            if (stream.isWritable()) {
                changeStatus(stream, Status.ABANDONED);
            }
            isComplete &= !stream.isWritable() && hasExpired(stream, SEAL_TIMEOUT);
        }
        return isComplete;
    }

    /** Restarts the {@link #SEAL_TIMEOUT} of an abandoned stream, because the store has answered a call of its sealing. */
    public void recordSealProgress(long streamId) {
        TailStream stream = entry.getImage().tail().getStream(streamId);
        if (stream != null && stream.status() == Status.ABANDONED) {
            changeStatus(stream, Status.ABANDONED);
        }
    }

    /** Records the seal at {@code sequence}, unless a trim has passed it: that key was then absent because it had been deleted.
     *
     * @param objectEndSequence the sequence after the last object that exists, or 0
     */
    public void recordSeal(long streamId, long sequence, List<TailExtent> extents, long objectEndSequence) {
        MetadataImage image = entry.getImage();
        TailStream stream = image.tail().getStream(streamId);
        if (stream != null && !stream.hasSeal() && sequence >= stream.trimSequence()) {
            List<TailExtent> requiredExtents = extents.stream()
                    .flatMap(extent -> extent.skipDiscardedRecords(image).stream())
                    .filter(extent -> isRequired(stream, extent, image))
                    .toList();
            entry.addRecord(new MetadataRecord.TailStreamChanged(stream.withSeal(
                    sequence,
                    requiredExtents,
                    Math.max(objectEndSequence, stream.trimSequence()) < sequence,
                    image.clusterTimeMs())));
            if (stream.requiresSeal()) {
                skipReadAheadOfSwitchedTopics();
            }
        }
    }

    /** Records that the objects of a wholly trimmed stream were deleted; {@code isFinal} removes the stream. */
    public void confirmDeletion(long streamId, boolean isFinal) {
        TailStream stream = entry.getImage().tail().getStream(streamId);
        if (stream != null && isFinal) {
            entry.addRecord(new MetadataRecord.TailStreamRemoved(streamId));
        } else if (stream != null && stream.status() == Status.SEALED) {
            changeStatus(stream, Status.DELETED);
        }
    }

    /**
     * Makes every existing tail object redundant soon, instead of after {@code segment.ms}.
     *
     * @return the argument for {@link TailStreams#isDeletedBelow}
     */
    public long retireStreams() {
        TailStreams tail = entry.getImage().tail();
        tail.streams().values().stream()
                .filter(stream -> stream.status() == Status.OPEN)
                .forEach(stream -> changeStatus(stream, Status.RETIRED));
        return tail.nextStreamId();
    }

    /** Keeps the protection of {@code remote.ack.enable} until the existing streams are sealed, and starts their replacement. */
    void requireSeals() {
        retireStreams();
        entry.getImage().tail().streams().values().stream()
                .filter(stream -> !stream.hasSeal() && !stream.requiresSeal())
                .forEach(stream -> entry.addRecord(new MetadataRecord.TailStreamChanged(stream.withRequiredSeal())));
        skipReadAheadOfSwitchedTopics();
    }

    /**
     * The election of a topic without {@code remote.ack.enable} skips nothing. So a partition that has no leader at the switch, or at
     * the seal of a stream from before it, gets its skip target now.
     */
    private void skipReadAheadOfSwitchedTopics() {
        MetadataImage image = entry.getImage();
        CompletenessChecks checks = new CompletenessChecks(entry);
        image.forEachPartition((partitionId, partition) -> {
            Topic topic = entry.requireTopic(partitionId.topicId());
            if (!partition.state().hasWritableLeader()
                    && topic.remoteAckSwitchOffCount() > 0
                    && !topic.config().remoteAckEnabled()) {
                PartitionChange change = new PartitionChange(partitionId, partition);
                change.skipReadAhead(checks.findStoredEnd(change));
                if (!change.getState().equals(partition.state())) {
                    entry.addRecord(new MetadataRecord.PartitionChanged(partitionId, change.buildNextState()));
                }
            }
        });
    }

    TailStream registerStream(ControllerRequest.RegisterTailStream request) {
        if (!isRunning(request.brokerId(), request.brokerEpoch())) {
            throw new RequestException(
                    Errors.STALE_BROKER_EPOCH,
                    "Broker %d with brokerEpoch=%d is fenced or replaced"
                            .formatted(request.brokerId(), request.brokerEpoch()));
        }
        MetadataImage image = entry.getImage();
        for (TailStream stream : image.tail()
                .streams()
                .tailMap(request.previousStreamId(), false)
                .values()) {
            if (stream.status() == Status.OPEN
                    && stream.brokerId() == request.brokerId()
                    && stream.brokerEpoch() == request.brokerEpoch()) {
                return stream;
            }
        }
        TailStream stream = new TailStream(
                image.tail().nextStreamId(),
                request.brokerId(),
                request.brokerEpoch(),
                Status.OPEN,
                image.clusterTimeMs(),
                0,
                MetadataPosition.NONE.index(),
                TailStream.UNSEALED,
                List.of(),
                false,
                false,
                request.brokerId() % TailStream.KEY_SLOT_COUNT);
        entry.addRecord(new MetadataRecord.TailStreamChanged(stream));
        return stream;
    }

    void advanceStream(ControllerRequest.AdvanceTailStream request) {
        MetadataImage image = entry.getImage();
        TailStreams tail = image.tail();
        TailStream stream = tail.getStream(request.streamId());
        if (stream == null || !stream.isWritable()) {
            return;
        }
        tail.streams().headMap(stream.streamId()).values().stream()
                .filter(earlier -> earlier.brokerId() == stream.brokerId() && earlier.isWritable())
                .forEach(earlier -> changeStatus(earlier, Status.ABANDONED));
        if (request.trimSequence() > stream.trimSequence()) {
            entry.addRecord(new MetadataRecord.TailStreamTrimmed(stream.streamId(), request.trimSequence()));
        }
    }

    /** A stream from before a restore may hold the last intact copy of a segment that the restore has found damaged. */
    private static boolean isRequired(TailStream stream, TailExtent extent, MetadataImage image) {
        Partition partition = image.getPartition(extent.partitionId());
        return !extent.isRedundant(image)
                || (partition != null
                        && stream.streamId() < image.tail().getFirstIdOfGeneration()
                        && partition
                                .remoteLog()
                                .hasDamage(extent.startOffset(), extent.end().endOffset()));
    }

    private boolean hasExpired(TailStream stream, Duration timeout) {
        return entry.getImage().clusterTimeMs() - stream.statusTimeMs() >= timeout.toMillis();
    }

    private boolean isRunning(int brokerId, long brokerEpoch) {
        BrokerRegistration broker = entry.getImage().getBroker(brokerId);
        return broker != null
                && broker.brokerEpoch() == brokerEpoch
                && broker.status() != BrokerRegistration.Status.FENCED;
    }

    private void changeStatus(TailStream stream, Status status) {
        entry.addRecord(new MetadataRecord.TailStreamChanged(
                stream.withStatus(status, entry.getImage().clusterTimeMs())));
    }
}
