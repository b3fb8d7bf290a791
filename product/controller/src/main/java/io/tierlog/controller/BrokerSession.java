package io.tierlog.controller;

import io.netty.buffer.Unpooled;
import io.tierlog.common.io.Connection;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.wire.BrokerCondition;
import io.tierlog.metadata.wire.BrokerMessage;
import io.tierlog.metadata.wire.ControllerMessage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One broker's connection to the active controller, and the broker's state according to its messages. Owned by the controller's loop. */
final class BrokerSession {
    private final Connection connection;
    private final BrokerMessage.Hello hello;
    private long lastMessageRunningNanos;

    /** The broker's wall clock minus this controller's monotonic clock. */
    private long clockOffsetMs;

    private boolean subscribed;
    private boolean heartbeatReceived;
    private boolean stopping;
    private BrokerCondition condition = BrokerCondition.HEALTHY;
    private boolean closed;
    private boolean crashed;
    private int pendingRequestCount;
    private long requestedRound;
    private long confirmedRound;

    BrokerSession(Connection connection, BrokerMessage.Hello hello) {
        this.connection = connection;
        this.hello = hello;
    }

    BrokerMessage.Hello getHello() {
        return hello;
    }

    void sendMessage(ControllerMessage message) {
        ControllerMessage.CODEC.sendMessage(connection, message);
    }

    void sendResult(long requestId, Object result) {
        sendMessage(new ControllerMessage.Result(
                requestId, MetadataCodec.encodeResult(result, connection.getFeatureLevel())));
    }

    boolean supportsLevel(int featureLevel) {
        return hello.release().levels().containsLevel(featureLevel);
    }

    void sendFrame(byte[] frame) {
        connection.send(Unpooled.wrappedBuffer(frame));
    }

    void recordMessage(long runningNanos) {
        lastMessageRunningNanos = runningNanos;
    }

    long getLastMessageRunningNanos() {
        return lastMessageRunningNanos;
    }

    void recordWallClock(long wallClockMs, long monotonicNanos) {
        clockOffsetMs = wallClockMs - TimeUnit.NANOSECONDS.toMillis(monotonicNanos);
    }

    long estimateWallClockMs(long monotonicNanos) {
        return clockOffsetMs + TimeUnit.NANOSECONDS.toMillis(monotonicNanos);
    }

    /** Notes a heartbeat that arrived after the current image was sent. */
    void recordHeartbeat(boolean isStopping, BrokerCondition newCondition) {
        heartbeatReceived = true;
        stopping = isStopping;
        condition = newCondition;
    }

    BrokerCondition getCondition() {
        return condition;
    }

    /** Returns the status that the last heartbeat requests, or null before its first heartbeat. */
    BrokerRegistration.@Nullable Status getRequestedStatus() {
        if (!heartbeatReceived) {
            return null;
        }
        return stopping ? BrokerRegistration.Status.STOPPING : BrokerRegistration.Status.ACTIVE;
    }

    /** Starts to pass each new delta to the broker. */
    void subscribe() {
        subscribed = true;
    }

    boolean isSubscribed() {
        return subscribed && !closed;
    }

    /** Adds {@code difference} to the number of unanswered requests, and returns that number. */
    int adjustPendingRequestCount(int difference) {
        pendingRequestCount += difference;
        return pendingRequestCount;
    }

    /** Returns the highest round of {@link PropagationBarrier} that the broker has confirmed in this session, or 0. */
    long getConfirmedRound() {
        return confirmedRound;
    }

    /** Requests the confirmation of {@code round}, unless the broker has confirmed it or an earlier request is unanswered. */
    void requestConfirmation(long round) {
        if (isSubscribed() && confirmedRound == requestedRound && confirmedRound < round) {
            requestedRound = round;
            sendMessage(new ControllerMessage.ConfirmImage(round));
        }
    }

    void recordConfirmation(long round) {
        confirmedRound = round;
    }

    /** Closes the connection; with {@code isCrash}, the broker counts as failed at once instead of after the timeout. */
    void close(boolean isCrash) {
        if (!closed) {
            closed = true;
            crashed = isCrash;
            connection.close();
        }
    }

    boolean isClosed() {
        return closed;
    }

    boolean hasCrashed() {
        return crashed;
    }
}
