package io.tierlog.simulation.client;

import io.netty.buffer.Unpooled;
import io.tierlog.broker.write.AppendCallback;
import io.tierlog.common.RequestException;
import io.tierlog.common.WindowLimit;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.Topic;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.cluster.ClientConnection;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A producer of one partition. An idempotent one uses {@code acks=all}, keeps up to five batches in flight and retries
 * them until they are acknowledged; the other kind uses {@code acks=1} and never retries.
 */
public final class SimulatedProducer {
    private static final int MAX_IN_FLIGHT = 5;
    private static final int REQUEST_TIMEOUT_MS = 1_500;
    private static final Set<Errors> LOST_STATE_ERRORS =
            Set.of(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, Errors.UNKNOWN_PRODUCER_ID);

    private record Batch(byte[] bytes, long firstRecordId, int recordCount) {}

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final PartitionHistory history;
    private final ArrayDeque<Batch> pendingBatches = new ArrayDeque<>();
    private @Nullable ClientConnection connection;
    private @Nullable Timer timer;
    private long producerId;
    /** The history's {@link PartitionHistory#getDiscontinuityCount} when {@code producerId} was allocated. */
    private int discontinuityCount;

    private int nextSequence;
    private long acknowledgedBatchCount;
    private boolean topicCompacted;
    private boolean running;

    public SimulatedProducer(SimulatedCluster cluster, PartitionHistory history, boolean idempotent) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.history = history;
        this.producerId = idempotent ? history.allocateProducerId() : -1;
        this.discontinuityCount = history.getDiscontinuityCount();
    }

    /** Sends bursts of batches at random times, {@code meanInterval} apart, until {@link #stopProducing}. */
    public void startProducing(Duration meanInterval) {
        running = true;
        scheduleBurst(meanInterval);
    }

    /** Stops new batches; the pending ones are still retried. */
    public void stopProducing() {
        running = false;
    }

    /** Discards the pending batches too. */
    public void abandonBatches() {
        running = false;
        pendingBatches.clear();
        closeConnection();
    }

    public boolean isIdle() {
        return pendingBatches.isEmpty();
    }

    public long getAcknowledgedBatchCount() {
        return acknowledgedBatchCount;
    }

    /** Sends one new batch, unless five are in flight. */
    public void sendBatch() {
        if (pendingBatches.size() == MAX_IN_FLIGHT) {
            return;
        }
        int recordCount = 1 + simulation.getRandom().nextInt(3);
        long firstRecordId = history.allocateRecordIds(recordCount);
        Batch batch = new Batch(
                TestRecords.createBatch(
                        producerId,
                        nextSequence,
                        firstRecordId,
                        recordCount,
                        simulation.getRandom(),
                        isTopicCompacted()),
                firstRecordId,
                recordCount);
        nextSequence += recordCount;
        pendingBatches.add(batch);
        if (connection != null) {
            transmitBatch(connection, batch);
        } else if (timer == null) {
            openConnection();
        }
    }

    /** Sends {@code batchCount} batches and runs the simulation until none is pending. */
    public void produceBatches(int batchCount) {
        for (int index = 0; index < batchCount; index++) {
            simulation.runUntil(() -> pendingBatches.size() < MAX_IN_FLIGHT);
            sendBatch();
        }
        simulation.runUntil(this::isIdle);
    }

    private void scheduleBurst(Duration meanInterval) {
        simulation.schedule(
                Duration.ofNanos((long) (simulation.getRandom().nextExponential() * meanInterval.toNanos())), () -> {
                    if (running) {
                        for (int count = simulation.getRandom().nextInt(3); count >= 0; count--) {
                            sendBatch();
                        }
                        scheduleBurst(meanInterval);
                    }
                });
    }

    private void openConnection() {
        timer = null;
        ClientConnection opened = cluster.connectToLeader(history.getPartitionId());
        connection = opened;
        if (opened.isEstablished()) {
            pendingBatches.forEach(batch -> transmitBatch(opened, batch));
        } else {
            retryLater();
        }
    }

    private void transmitBatch(ClientConnection target, Batch batch) {
        if (timer == null) {
            timer = simulation.schedule(Duration.ofMillis(REQUEST_TIMEOUT_MS), this::retryLater);
        }
        target.sendRequest(service -> service.appendBatch(
                history.getPartitionId(),
                -1,
                Unpooled.copiedBuffer(batch.bytes()),
                producerId >= 0,
                REQUEST_TIMEOUT_MS / 2,
                new AppendCallback() {
                    @Override
                    public boolean isRoundTripBound() {
                        return producerId % 2 == 0;
                    }

                    @Override
                    public WindowLimit getWindowLimit() {
                        return producerId % 3 == 0 ? new WindowLimit(true, true) : WindowLimit.NONE;
                    }

                    @Override
                    public void onAppended(
                            long baseOffset, long logAppendTimeMs, long logStartOffset, int throttleTimeMs) {
                        target.sendResponse(() -> handleAcknowledgement(batch, baseOffset));
                    }

                    @Override
                    public void onFailed(RequestException failure) {
                        target.sendResponse(() -> handleFailure(batch, failure));
                    }
                }));
    }

    private void handleAcknowledgement(Batch batch, long baseOffset) {
        if (producerId >= 0) {
            for (int index = 0; index < batch.recordCount(); index++) {
                history.observeRecord(baseOffset + index, batch.firstRecordId() + index);
            }
            history.observeAcknowledgement(baseOffset + batch.recordCount());
        }
        // The protocol layer orders the responses of a connection; here, one that overtakes another causes a retry.
        if (!batch.equals(pendingBatches.peekFirst())) {
            retryLater();
            return;
        }
        pendingBatches.removeFirst();
        acknowledgedBatchCount++;
        Objects.requireNonNull(timer).cancel();
        timer = pendingBatches.isEmpty()
                ? null
                : simulation.schedule(Duration.ofMillis(REQUEST_TIMEOUT_MS), this::retryLater);
    }

    private void handleFailure(Batch batch, RequestException failure) {
        if (LOST_STATE_ERRORS.contains(failure.getError()) && history.hasDiscontinuitySince(discontinuityCount)) {
            // A stock producer fails the pending batches, and continues with a new id or epoch.
            pendingBatches.clear();
            producerId = history.allocateProducerId();
            discontinuityCount = history.getDiscontinuityCount();
            nextSequence = 0;
            retryLater();
            return;
        }
        if (failure.getError() == Errors.LEADER_NOT_AVAILABLE && !batch.equals(pendingBatches.peekFirst())) {
            // The protocol layer would first deliver the oldest batch's response, such as a sequence error that awaits
            // a confirmation of the leader. That response, or the timer, causes the retry.
            return;
        }
        boolean retriable = failure.getError().exception() instanceof RetriableException;
        history.checkCondition(
                retriable || !batch.equals(pendingBatches.peekFirst()),
                "The oldest batch of producerId=%d got error=%s: %s",
                producerId,
                failure.getError(),
                failure.getMessage());
        retryLater();
    }

    private void retryLater() {
        closeConnection();
        if (producerId < 0) {
            pendingBatches.clear();
        }
        timer = simulation.schedule(Duration.ofMillis(simulation.getRandom().nextInt(5, 150)), this::openConnection);
    }

    private void closeConnection() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    /** A restored image may lack the topic for a while. */
    private boolean isTopicCompacted() {
        Topic topic = cluster.getImage().getTopic(history.getPartitionId().topicId());
        topicCompacted = topicCompacted || (topic != null && topic.config().compaction() != null);
        return topicCompacted;
    }
}
