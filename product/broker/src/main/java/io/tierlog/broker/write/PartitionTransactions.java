package io.tierlog.broker.write;

import io.netty.buffer.ByteBuf;
import io.tierlog.broker.partition.ClientEpochs;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.broker.transaction.TransactionRouter;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.transaction.OpenTransaction;
import io.tierlog.common.transaction.ProducerIds;
import io.tierlog.common.transaction.TransactionMarkers;
import io.tierlog.coordinator.participant.FirstWrite;
import io.tierlog.coordinator.participant.Loss;
import io.tierlog.coordinator.participant.Outcome;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.coordinator.participant.TransactionParticipant;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.coordinator.participant.TransactionalWrite;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LogTransactions;
import io.tierlog.tiering.PartitionTiering;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Connects the {@link TransactionParticipant} of one partition in one leader epoch to its log. Owned by the shard's event loop. */
public final class PartitionTransactions implements TransactionParticipant.Log {

    /** What the partition's writer does for transactions. Its futures fail with {@link RequestException}. */
    interface Writer {
        /** Appends within the call or throws, and reports the acknowledgement later. */
        void appendMarker(ByteBuf marker, AppendCallback callback);

        CompletableFuture<Void> confirmLeadership(int timeoutMs);

        CompletableFuture<Void> awaitBucket(long endOffset, int timeoutMs);
    }

    private static final int TIMEOUT_MS = 5_000;

    private final Clock clock;
    private final ServedPartition partition;
    private final LocalLog log;
    private final PartitionTiering tiering;
    private final TransactionRouter router;
    private final LogTransactions index;
    private final Writer writer;
    private final TransactionParticipant participant;
    private boolean resolvesTransactions;

    PartitionTransactions(
            Clock clock,
            EventLoop loop,
            ServedPartition partition,
            LocalLog log,
            PartitionTiering tiering,
            TransactionRouter router,
            Writer writer) {
        this.clock = clock;
        this.partition = partition;
        this.log = log;
        this.tiering = tiering;
        this.index = log.getTransactions();

        this.writer = writer;
        this.router = router;
        this.participant = new TransactionParticipant(log.getPartitionId(), loop, this, router::getImage, router);
        onMetadataChanged();
    }

    /** The source of a link ends the transactions that it has begun. Those that are open when the link is deleted get aborted. */
    void onMetadataChanged() {
        if (!resolvesTransactions && !partition.getTopic().followsSource()) {
            resolvesTransactions = true;
            participant.resumeTransactions();
        }
    }

    public CompletableFuture<TransactionRequest.Response> completeTransaction(Outcome outcome) {
        // A transaction may list a linked partition, but has no record in it, and its marker would take an offset of
        // the source.
        return partition.getTopic().followsSource()
                ? CompletableFuture.completedFuture(TransactionRequest.Response.DONE)
                : participant.completeTransaction(outcome);
    }

    public CompletableFuture<TransactionRequest.Response> persistTransaction(TransactionRequest.Persist request) {
        return participant.persistTransaction(request);
    }

    public CompletableFuture<TransactionRequest.Response> abortTransaction(ProducerIdentity producer) {
        return participant.abortTransaction(producer);
    }

    /** Throws if a batch that is not transactional has the producer id of a transactional id, whose state it would change. */
    void checkPlainBatch(ByteBuf batch) {
        long producerId = RecordBatches.getProducerId(batch, batch.readerIndex());
        if (ProducerIds.isTransactional(producerId) || index.findOpenTransaction(producerId) != null) {
            throw new RequestException(
                    Errors.INVALID_TXN_STATE,
                    "producerId=%d belongs to a transactional id, but its batch is not transactional"
                            .formatted(producerId));
        }
    }

    /** Returns whether the transactional batch may be appended now, or throws. Otherwise one of the callbacks runs later. */
    boolean admitBatch(
            ByteBuf batch,
            @Nullable TransactionalWrite write,
            boolean waitsForIsr,
            Runnable retry,
            Consumer<RequestException> onRefused) {
        long producerId = RecordBatches.getProducerId(batch, batch.readerIndex());
        if (write == null || producerId < 0 || !waitsForIsr) {
            throw new RequestException(
                    Errors.INVALID_RECORD,
                    "A transactional batch requires a transactional id, a producer id and acks=all");
        }
        if (index.findOpenTransaction(producerId) == null) {
            requireIndexCapacity();
        }
        ProducerIdentity producer =
                new ProducerIdentity(producerId, RecordBatches.getProducerEpoch(batch, batch.readerIndex()));
        try {
            return participant.admitWrite(
                    producer, write, retry, refusal -> onRefused.accept(translateRefusal(refusal)));
        } catch (RequestException refusal) {
            throw translateRefusal(refusal);
        }
    }

    /** Throws a retriable error unless a transaction may begin. */
    void requireIndexCapacity() {
        if (index.isFull()) {
            tiering.closeSegmentBelow(log.getEndOffset());
            throw new RequestException(
                    Errors.KAFKA_STORAGE_ERROR,
                    "The memory for transactions is full: %s has %d open or aborted ones, and begins more after an upload"
                            .formatted(partition, index.getEntryCount()));
        }
    }

    /** See {@link TransactionParticipant#hasRemoteAck}. */
    boolean hasRemoteAck(ByteBuf batch) {
        return participant.hasRemoteAck(RecordBatches.getProducerId(batch, batch.readerIndex()));
    }

    /**
     * Throws unless the original of a repeated {@code batch}, at or below {@code originalOffset}, can be in the open transaction. Without
     * KIP-890, clients give the sequences of a failed batch to the next transaction, which often has the same records.
     */
    void requireOriginalInTransaction(ByteBuf batch, long originalOffset) {
        if (!RecordBatches.isTransactional(batch, batch.readerIndex())) {
            return;
        }
        long producerId = RecordBatches.getProducerId(batch, batch.readerIndex());
        OpenTransaction open = index.findOpenTransaction(producerId);
        if (open == null || originalOffset < open.firstOffset()) {
            throw new RequestException(
                    Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
                    "An earlier transaction of producerId=%d has used the sequences of this batch in %s; create a new producer"
                            .formatted(producerId, partition));
        }
    }

    void close() {
        participant.close(partition.createNotLeaderException());
    }

    @Override
    public @Nullable ProducerIdentity findOpenTransaction(long producerId) {
        OpenTransaction open = index.findOpenTransaction(producerId);
        return open == null ? null : getProducer(open);
    }

    @Override
    public List<ProducerIdentity> listOpenTransactions() {
        return index.listOpenTransactions(log.getEndOffset()).stream()
                .map(PartitionTransactions::getProducer)
                .toList();
    }

    @Override
    public boolean isFirstWriteCommitted(long producerId) {
        return getFirstOffset(producerId) < log.getHighWatermark();
    }

    @Override
    public Loss findLossAfterFirstWrite(long producerId) {
        return Loss.findLossAbove(getRemoteLog(), getFirstOffset(producerId));
    }

    @Override
    public @Nullable FirstWrite findFirstWrite(long producerId) {
        long offset = getFirstOffset(producerId);
        int epoch = ClientEpochs.findEpochOfOffset(partition.getRecords(), offset);
        return epoch < 0 ? null : new FirstWrite(epoch, offset);
    }

    @Override
    public long findNumber(long producerId) {
        return TransactionRequest.UNKNOWN_NUMBER;
    }

    @Override
    public RemoteLog getRemoteLog() {
        return partition.getRemoteLog();
    }

    @Override
    public CompletableFuture<Void> confirmLeadership() {
        return writer.confirmLeadership(TIMEOUT_MS);
    }

    @Override
    public CompletableFuture<Void> awaitUpload() {
        return writer.awaitBucket(log.getEndOffset(), TIMEOUT_MS);
    }

    @Override
    public boolean requiresUpload(Outcome outcome) {
        return partition.getTopic().config().remoteAckEnabled();
    }

    @Override
    public CompletableFuture<?> appendMarker(Outcome outcome) {
        ProducerIdentity producer = outcome.producer();
        // Coordinators are fenced by transaction numbers, so the marker's coordinator epoch is unused.
        ByteBuf marker = TransactionMarkers.createMarker(
                producer.producerId(),
                (short) (producer.epoch() + (outcome.endsEpoch() ? 1 : 0)),
                outcome.committed(),
                0,
                Math.max(0, clock.getWallClockMillis()));
        if (!router.hasMarkerCapacity(marker.readableBytes())) {
            throw new RequestException(Errors.KAFKA_STORAGE_ERROR, "The tail cache of %s is full".formatted(partition));
        }
        CompletableFuture<Long> result = new CompletableFuture<>();
        writer.appendMarker(marker, AppendCallback.completeFuture(result));
        return result;
    }

    private long getFirstOffset(long producerId) {
        return Objects.requireNonNull(index.findOpenTransaction(producerId)).firstOffset();
    }

    private static ProducerIdentity getProducer(OpenTransaction open) {
        return new ProducerIdentity(open.producerId(), open.producerEpoch());
    }

    /** Producers know only some of a coordinator's errors in a Produce response, and all of them retry NOT_ENOUGH_REPLICAS. */
    private static RequestException translateRefusal(RequestException refusal) {
        Errors error = switch (refusal.getError()) {
            case PRODUCER_FENCED -> Errors.INVALID_PRODUCER_EPOCH;
            case INVALID_TXN_STATE, INVALID_PRODUCER_ID_MAPPING, NOT_LEADER_OR_FOLLOWER -> refusal.getError();
            default -> Errors.NOT_ENOUGH_REPLICAS;
        };
        return new RequestException(error, String.valueOf(refusal.getMessage()));
    }
}
