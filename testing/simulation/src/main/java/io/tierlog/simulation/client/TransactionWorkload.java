package io.tierlog.simulation.client;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.participant.TransactionalWrite;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Producers of both transaction protocols that commit, abort, restart and time out, and their {@code read_committed} readers. */
public final class TransactionWorkload {
    public static final String TOPIC_NAME = "orders";

    private static final Duration MAX_OPEN_DURATION = Duration.ofSeconds(40);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final InvariantChecker checker;
    private final PartitionId offsetsPartition;
    private final List<PartitionId> partitions;
    private final TransactionHistory history;
    private final List<TransactionalClient> clients = new ArrayList<>();
    private final Map<TransactionHistory.Position, Long> liveRecords = new HashMap<>();
    private final List<CommittedConsumer> liveConsumers;
    private boolean producing;
    private int activeClientCount;
    private int splitCount;

    /** Creates the topic with {@code settings}. With {@code remote.ack.enable}, a partial transaction is a violation even after a lost tail. */
    public TransactionWorkload(
            SimulatedCluster cluster,
            InvariantChecker checker,
            PartitionId offsetsPartition,
            Map<String, String> settings) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.offsetsPartition = offsetsPartition;
        this.partitions = cluster.createTopic(TOPIC_NAME, 2, settings);
        List<PartitionId> checkedPartitions =
                Stream.concat(partitions.stream(), Stream.of(offsetsPartition)).toList();
        checkedPartitions.forEach(checker::getHistory);
        boolean remoteAck = Boolean.parseBoolean(settings.get("remote.ack.enable"));
        this.history = new TransactionHistory(() -> remoteAck
                ? 0
                : splitCount
                        + checkedPartitions.stream()
                                .mapToInt(checker.getSurvivalCheck()::getLossCount)
                                .sum());
        this.checker = checker;
        this.liveConsumers = createConsumers(liveRecords);
    }

    public List<PartitionId> getPartitions() {
        return partitions;
    }

    public TransactionalClient createClient(boolean usesKip890) {
        clients.add(new TransactionalClient(
                cluster, history, offsetsPartition, new TransactionalWrite("producer-" + clients.size(), usesKip890)));
        return clients.getLast();
    }

    void startClients() {
        producing = true;
        for (boolean usesKip890 : List.of(true, false)) {
            activeClientCount++;
            restartProducer(createClient(usesKip890));
        }
        liveConsumers.forEach(consumer -> consumer.setRunning(true));
    }

    /** Stops the readers while a partition may have two leaders, whose writes the recovery discards. */
    void setSplit(boolean split) {
        splitCount++;
        liveConsumers.forEach(consumer -> consumer.setRunning(!split));
    }

    /** Runs until a transaction that begins after this call has written to every partition. */
    public void awaitWrites() {
        TransactionalClient client = createClient(true);
        simulation.await(client.initProducer(60_000));
        TransactionHistory.Transaction transaction = client.beginTransaction();
        partitions.forEach(partitionId -> simulation.await(client.writeRecord(transaction, partitionId)));
        simulation.await(client.endTransaction(transaction, true));
    }

    void stopProducing() {
        producing = false;
    }

    /** Stops the producers, whose last transactions may stay open, and checks the live readers and new ones. No fault may be active. */
    public void finishAndCheck() {
        stopProducing();
        simulation.runUntil(() -> activeClientCount == 0);
        liveConsumers.forEach(this::readToEnd);
        Map<String, Long> groupOffsets = new HashMap<>();
        clients.forEach(client -> groupOffsets.put(client.getName(), simulation.await(client.fetchStableOffset())));
        history.checkAtomicity(liveRecords, groupOffsets);
        Map<TransactionHistory.Position, Long> replayedRecords = new HashMap<>();
        createConsumers(replayedRecords).forEach(this::readToEnd);
        history.checkAtomicity(replayedRecords, groupOffsets);
    }

    private void readToEnd(CommittedConsumer consumer) {
        consumer.readToEnd(MAX_OPEN_DURATION);
    }

    private List<CommittedConsumer> createConsumers(Map<TransactionHistory.Position, Long> visibleRecords) {
        return partitions.stream()
                .map(partitionId -> {
                    CommittedConsumer consumer = new CommittedConsumer(cluster, history, partitionId, visibleRecords);
                    consumer.setReadListener(endOffset -> checker.checkRead(partitionId, endOffset, true));
                    return consumer;
                })
                .toList();
    }

    private void restartProducer(TransactionalClient client) {
        continueAfter(client, client.initProducer(cluster.chooseElement(List.of(800, 5_000, 10_000))));
    }

    private void continueAfter(TransactionalClient client, CompletableFuture<?> step) {
        step.whenComplete((_, failure) -> simulation.schedule(
                Duration.ofMillis(simulation
                        .getRandom()
                        .nextInt(failure != null ? 1_200 : cluster.chooseElement(List.of(1, 400)))),
                () -> {
                    if (!producing) {
                        activeClientCount--;
                    } else if (failure != null) {
                        restartProducer(client);
                    } else {
                        continueAfter(client, runTransaction(client));
                    }
                }));
    }

    private CompletableFuture<Void> runTransaction(TransactionalClient client) {
        RandomGenerator random = simulation.getRandom();
        TransactionHistory.Transaction transaction = client.beginTransaction();
        CompletableFuture<Void> writes =
                random.nextBoolean() ? client.stageOffset(transaction) : CompletableFuture.completedFuture(null);
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            writes = writes.thenCompose(_ -> client.writeRecord(transaction, cluster.chooseElement(partitions)));
        }
        return writes.thenCompose(_ -> {
            if (random.nextInt(8) > 0) {
                return client.endTransaction(transaction, random.nextInt(3) > 0);
            }
            client.writeLateRecord(
                    transaction, cluster.chooseElement(partitions), Duration.ofMillis(random.nextInt(1_200)));
            return CompletableFuture.failedFuture(new IOException("The producer has crashed"));
        });
    }
}
