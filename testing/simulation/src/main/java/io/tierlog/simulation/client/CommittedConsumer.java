package io.tierlog.simulation.client;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.broker.LogService;
import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.common.PartitionId;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Reads one partition with {@code read_committed} from leaders and followers, and drops aborted records as Kafka's consumer does. */
final class CommittedConsumer {
    private final SimulatedCluster cluster;
    private final TransactionHistory history;
    private final PartitionId partitionId;
    private final Map<TransactionHistory.Position, Long> visibleRecords;
    private LongConsumer readListener = _ -> {};
    private long nextOffset;
    private boolean running;
    private boolean fetching;

    /** The consumer adds the transaction id of each record that it delivers to {@code visibleRecords}. */
    CommittedConsumer(
            SimulatedCluster cluster,
            TransactionHistory history,
            PartitionId partitionId,
            Map<TransactionHistory.Position, Long> visibleRecords) {
        this.cluster = cluster;
        this.history = history;
        this.partitionId = partitionId;
        this.visibleRecords = visibleRecords;
    }

    /** Sets the check of the exclusive end offset of each response. */
    void setReadListener(LongConsumer listener) {
        readListener = listener;
    }

    void setRunning(boolean isRunning) {
        running = isRunning;
        fetchRecords();
    }

    /** Runs until the consumer has passed the high watermark, which no open transaction may prevent for {@code timeout}. */
    void readToEnd(Duration timeout) {
        long endOffset = cluster.awaitLeaderCall(
                        partitionId,
                        service -> service.listOffset(partitionId, -1, ListOffsetsRequest.LATEST_TIMESTAMP, 2_000))
                .offset();
        setRunning(true);
        while (nextOffset < endOffset) {
            long previousOffset = nextOffset;
            if (!cluster.getSimulation().tryRunUntil(() -> nextOffset > previousOffset, timeout)) {
                throw new AssertionError(
                        "Hanging transaction: a reader of partition=%s stays at offset=%d, below highWatermark=%d"
                                .formatted(partitionId, nextOffset, endOffset));
            }
        }
        setRunning(false);
    }

    private void fetchRecords() {
        if (!running || fetching) {
            return;
        }
        fetching = true;
        Simulation simulation = cluster.getSimulation();
        SimulatedBroker broker = cluster.chooseElement(cluster.getBrokers());
        int maxBytes = cluster.chooseElement(List.of(200, 2_000, 1 << 20));
        long offset = nextOffset;
        cluster.connectToBroker(broker.getBrokerId())
                .callBroker(
                        service -> readPartition(
                                service,
                                offset,
                                new ReadSession.FetchOptions(
                                        1, maxBytes, 300, true, broker.getRack(), true, true, true)),
                        Duration.ofSeconds(1))
                .whenComplete((reads, failure) -> simulation.schedule(Duration.ofMillis(10), () -> {
                    if (failure == null) {
                        reads.forEach(this::deliverRecords);
                    }
                    fetching = false;
                    fetchRecords();
                }));
    }

    private CompletableFuture<List<ReadSession.PartitionRead>> readPartition(
            LogService service, long offset, ReadSession.FetchOptions options) {
        CompletableFuture<List<ReadSession.PartitionRead>> result = new CompletableFuture<>();
        ReadSession session = service.openReadSession("committed");
        session.updatePartition(partitionId, offset, -1, -1, options.maxBytes());
        session.fetchRecords(options, reads -> {
            result.complete(reads.stream()
                    .map(read -> read.withRecords(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(read.records()))))
                    .toList());
            reads.forEach(read -> read.records().release());
            service.getEventLoop().execute(session::close);
        });
        return result;
    }

    private void deliverRecords(ReadSession.PartitionRead read) {
        List<AbortedTransaction> laterAborts = new ArrayList<>(read.abortedTransactions());
        Set<Long> abortedProducerIds = new HashSet<>();
        for (RecordBatch batch :
                MemoryRecords.readableRecords(read.records().nioBuffer()).batches()) {
            Predicate<AbortedTransaction> hasBegun = aborted -> aborted.firstOffset() <= batch.lastOffset();
            laterAborts.stream().filter(hasBegun).forEach(aborted -> abortedProducerIds.add(aborted.producerId()));
            laterAborts.removeIf(hasBegun);
            for (var record : batch) {
                if (batch.isControlBatch() && ControlRecordType.parse(record.key()) == ControlRecordType.ABORT) {
                    abortedProducerIds.remove(batch.producerId());
                } else if (!batch.isControlBatch() && !abortedProducerIds.contains(batch.producerId())) {
                    var position = new TransactionHistory.Position(partitionId, record.offset());
                    long transactionId = record.value().getLong();
                    history.checkVisibleRecord(position, transactionId);
                    visibleRecords.put(position, transactionId);
                }
            }
            nextOffset = batch.nextOffset();
        }
        readListener.accept(nextOffset);
    }
}
