package io.tierlog.metadata.wire;

import io.tierlog.common.format.Release;
import io.tierlog.metadata.AssignmentSnapshot;
import io.tierlog.metadata.rpc.BrokerStart;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a broker sends to a controller. A broker is connected to every controller, and opens a session with the one that
 * announces itself as active: {@link Hello}, then a snapshot or deltas up to {@link ControllerMessage.Synchronized},
 * then {@link Register} unless its image already has its registration, then requests.
 */
public sealed interface BrokerMessage {
    MessageCodec<BrokerMessage> CODEC = new MessageCodec<>(BrokerMessage.class);

    /**
     * Opens a session.
     *
     * @param sessionNumber increases with each session of one start, so that a delayed message cannot replace a later one
     * @param highestApplied the last entry that this broker's directory has applied, if any
     * @param hasImage whether the broker holds the image at {@code highestApplied}, so that deltas are sufficient
     */
    record Hello(
            int brokerId,
            UUID startId,
            long sessionNumber,
            @Nullable AppliedPosition highestApplied,
            boolean hasImage,
            long wallClockMs,
            Release release)
            implements BrokerMessage {}

    /** Renews the session. With {@code stopping}, the broker requests its removal from leadership and ISR membership. */
    record Heartbeat(long wallClockMs, boolean stopping, BrokerCondition condition) implements BrokerMessage {}

    /**
     * Replaces the registration with {@code previousBrokerEpoch} (-1 for none). It is ignored if that is not the current
     * one, so that the delayed message of an ended process cannot replace its successor.
     *
     * @param assignments set if {@link AssignmentSnapshot#isMissingFrom} holds for the broker's image
     */
    record Register(
            BrokerStart start,
            long previousBrokerEpoch,
            @Nullable AssignmentSnapshot assignments) implements BrokerMessage {}

    /** Opens the session of a reader, whose id is in {@code hello}. The session gets the same images as a broker's. */
    record ReaderHello(Hello hello) implements BrokerMessage {}

    /** Keeps a reader in the controller's list. It is sent only while the reader has the current image. */
    record ReaderHeartbeat(ReaderRegistration reader) implements BrokerMessage {}

    /** Answers {@link ControllerMessage.ConfirmImage}. */
    record ImageConfirmed(long round) implements BrokerMessage {}

    /** Answers {@link ControllerMessage.QueryLog}. */
    record LogQueryAnswer(long surveyId, boolean hasLog) implements BrokerMessage {}

    /** {@code sendNanos} is on the monotonic clock of the sender. */
    record Request(long requestId, ControllerRequest<?> request, long sendNanos) implements BrokerMessage {}
}
