package io.tierlog.metadata.wire;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.placement.MoveStatus;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a controller sends to a broker; see {@link BrokerMessage}. A reply follows the delta of its decision. */
public sealed interface ControllerMessage {
    MessageCodec<ControllerMessage> CODEC = new MessageCodec<>(ControllerMessage.class);

    /** The status of a controller that accepts sessions. A status is sent on connection, on change, and periodically. */
    record Active(
            UUID clusterId,
            int generation,
            long term,
            int featureLevel,
            @Nullable String bucketFailure,
            MoveStatus moves)
            implements ControllerMessage {}

    /** The status of any other controller; {@code haltReason} is set if it refuses to become active, and {@code waitReason} if it is in no quorum. */
    record Standby(
            @Nullable String haltReason,
            @Nullable String waitReason,
            int featureLevel,
            @Nullable Claim claim) implements ControllerMessage {}

    /** The claim of a restore or of a promotion's fence, at which a controller has halted. */
    record Claim(UUID clusterId, int generation) {}

    /** Sent periodically by every controller, for monitoring only; {@code cluster} is null unless it is the active one. */
    record ClockReading(long wallClockMs, @Nullable ClusterClocks cluster) implements ControllerMessage {}

    /** The median of the nodes' wall clocks, and the cluster time at the same moment. */
    record ClusterClocks(long medianWallClockMs, long clusterTimeMs) {}

    /** A part of an encoded image, whose last entry has {@code leadershipId}. */
    record SnapshotChunk(byte[] content, boolean last, long leadershipId) implements ControllerMessage {}

    /** An accepted entry that changed the image. */
    record Delta(MetadataPosition position, LogEntry entry) implements ControllerMessage {}

    /** The broker has the controller's current image, and receives each further delta as it commits. */
    record Synchronized() implements ControllerMessage {}

    /** The running readers in id order. It is sent on change, and to a new session unless it is empty. */
    record ReaderList(List<ReaderRegistration> readers) implements ControllerMessage {}

    /** The broker answers once each event loop that serves clients has applied the deltas that precede this message. */
    record ConfirmImage(long round) implements ControllerMessage {}

    /** The broker answers whether it has a log of the partition, assigned or not. */
    record QueryLog(long surveyId, PartitionId partitionId) implements ControllerMessage {}

    /** The controller has dropped the broker's log report of the partition, so the broker sends its next one even if it is unchanged. */
    record RepeatReport(PartitionId partitionId) implements ControllerMessage {}

    /** Another node cannot write to the store, so the broker probes its own access. Repeated while that lasts. */
    record ProbeStore() implements ControllerMessage {}

    record RegistrationRefused(String message) implements ControllerMessage {}

    /** The result of a committed request, in the format of {@link MetadataCodec#encodeResult}. */
    record Result(long requestId, byte[] result) implements ControllerMessage {}

    record Rejection(long requestId, short errorCode, String message) implements ControllerMessage {}
}
