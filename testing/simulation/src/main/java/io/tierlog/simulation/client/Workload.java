package io.tierlog.simulation.client;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clients of one seed: producers, consumers and offset probes on every partition of one topic, and committers. */
public final class Workload {
    public static final String TOPIC_NAME = "events";

    private static final int MAX_PARTITION_COUNT = 4;
    private static final Duration DISCOVERY_INTERVAL = Duration.ofMillis(100);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final InvariantChecker checker;
    private final List<PartitionId> partitions = new ArrayList<>();
    private final List<SimulatedProducer> producers = new ArrayList<>();
    private final List<OffsetProber> probers = new ArrayList<>();
    private final List<SimulatedConsumer> liveConsumers = new ArrayList<>();
    private final List<SimulatedConsumer> replayConsumers = new ArrayList<>();
    private final List<SimulatedCommitter> committers = new ArrayList<>();
    private List<PartitionId> offsetsPartitions = List.of();
    private Duration produceInterval = Duration.ZERO;
    private int requestedPartitionCount;
    private boolean discovering;
    private boolean reading;
    private @Nullable TransactionWorkload transactions;

    public Workload(SimulatedCluster cluster, InvariantChecker checker) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.checker = checker;
    }

    /** Returns the partitions of the topic that clients have discovered. */
    public List<PartitionId> getPartitions() {
        return Collections.unmodifiableList(partitions);
    }

    /** Returns {@link #getPartitions} and the partitions of offsets and of transactions, if the seed has those. */
    public List<PartitionId> getAllPartitions() {
        return Stream.of(
                        partitions,
                        offsetsPartitions,
                        transactions == null ? List.<PartitionId>of() : transactions.getPartitions())
                .flatMap(List::stream)
                .toList();
    }

    /** Returns {@link #getAllPartitions} without those that a restored image does not have yet. */
    public List<PartitionId> getExistingPartitions() {
        return getAllPartitions().stream()
                .filter(partitionId -> cluster.getImage().getPartition(partitionId) != null)
                .toList();
    }

    public UUID getTopicId() {
        return partitions.getFirst().topicId();
    }

    public List<SimulatedProducer> getProducers() {
        return Collections.unmodifiableList(producers);
    }

    public List<SimulatedCommitter> getCommitters() {
        return Collections.unmodifiableList(committers);
    }

    /** Creates the topics, and starts the clients. */
    public void startClients(int partitionCount, Map<String, String> settings, boolean commitsOffsets) {
        List<PartitionId> created = cluster.createTopic(TOPIC_NAME, partitionCount, settings);
        boolean runsTransactions = simulation.getSeed() % 11 < 3;
        if (commitsOffsets || runsTransactions) {
            offsetsPartitions =
                    cluster.createTopic(Topic.OFFSETS_TOPIC_NAME, 1, Map.of("segment.ms", "700", "retention.ms", "-1"));
            checker.getHistory(offsetsPartitions.getFirst()).allowDeletionBelow(Long.MAX_VALUE);
            for (String groupId : List.of("billing", "dispatch")) {
                committers.add(
                        new SimulatedCommitter(cluster, checker, offsetsPartitions.getFirst(), TOPIC_NAME, groupId));
            }
            committers.forEach(SimulatedCommitter::startCommitting);
        }
        if (runsTransactions) {
            transactions = new TransactionWorkload(
                    cluster,
                    checker,
                    offsetsPartitions.getFirst(),
                    Map.of(
                            "segment.bytes",
                            "65536",
                            "segment.ms",
                            cluster.chooseElement(List.of("150", "700", "3000")),
                            "local.retention.ms",
                            cluster.chooseElement(List.of("1", "2000")),
                            "retention.ms",
                            "-1",
                            "remote.ack.enable",
                            settings.getOrDefault("remote.ack.enable", "false")));
            transactions.startClients();
        }
        produceInterval = Duration.ofMillis((long) cluster.chooseElement(List.of(40, 150, 600)) * partitionCount);
        reading = true;
        addPartitions(created);
        discovering = true;
        scheduleDiscovery();
    }

    /** Requests one more partition, without waiting for it. */
    public void requestPartition() {
        if (discovering) {
            requestedPartitionCount = Math.min(MAX_PARTITION_COUNT, partitions.size() + 1);
            createRequestedPartitions();
        }
    }

    /** Repeats the request of {@link #requestPartition}. */
    public CompletableFuture<?> createRequestedPartitions() {
        return cluster.sendToController(
                new ControllerRequest.CreatePartitions(getTopicId(), requestedPartitionCount, List.of(), false));
    }

    public void seekReplayConsumers() {
        replayConsumers.forEach(SimulatedConsumer::seekRandomly);
    }

    /** Stops the consumers and the offset probes, and runs until their last requests have ended. */
    public void stopReaders() {
        if (transactions != null) {
            transactions.setSplit(true);
        }
        reading = false;
        Stream.concat(liveConsumers.stream(), replayConsumers.stream()).forEach(SimulatedConsumer::stopConsuming);
        probers.forEach(OffsetProber::stopProbing);
        simulation.runFor(Duration.ofSeconds(1));
    }

    /** Starts the stopped consumers at their former positions, and the offset probes. */
    public void resumeReaders() {
        if (transactions != null) {
            transactions.setSplit(false);
        }
        reading = true;
        Stream.concat(liveConsumers.stream(), replayConsumers.stream()).forEach(SimulatedConsumer::startConsuming);
        probers.forEach(OffsetProber::startProbing);
    }

    /** Starts the clients of the last new partitions, and makes {@link #requestPartition} do nothing. */
    public void stopAddingPartitions() {
        discoverPartitions();
        discovering = false;
    }

    /** Runs until the cluster is healthy and every client has finished its work. No fault may be active. */
    public void finishClients() {
        producers.forEach(SimulatedProducer::stopProducing);
        replayConsumers.forEach(SimulatedConsumer::stopConsuming);
        simulation.runUntil(() -> producers.stream().allMatch(SimulatedProducer::isIdle));
        cluster.waitUntilHealthy();
        if (transactions != null) {
            // A consumer with small fetches can take minutes, in which transactions alone would reach the limit of
            // events.
            simulation.schedule(Duration.ofSeconds(30), transactions::stopProducing);
        }
        waitUntilRead(liveConsumers);
        liveConsumers.forEach(SimulatedConsumer::stopConsuming);
        committers.forEach(SimulatedCommitter::verifyAndStop);
        probers.forEach(OffsetProber::stopProbing);
        if (transactions != null) {
            transactions.finishAndCheck();
        }
    }

    /** Writes once more, reads the whole history, and uploads everything. */
    public void checkHistory() {
        for (PartitionId partitionId : partitions) {
            produceBatches(partitionId, 1);
            if (simulation.getRandom().nextBoolean()) {
                cluster.flushPartition(partitionId, false);
            }
        }
        readEverything();
        partitions.forEach(partitionId -> new OffsetProber(cluster, checker, partitionId).checkTimestamps());
        partitions.forEach(partitionId -> cluster.flushPartition(partitionId, false));
    }

    /** Runs until every partition has a write that is sent after this call. */
    public void writeToAllPartitions() {
        partitions.forEach(partitionId -> produceBatches(partitionId, 1));
        committers.forEach(SimulatedCommitter::awaitCommit);
        if (transactions != null) {
            transactions.awaitWrites();
        }
    }

    /** Sends a batch of each kind to every partition from new producers, since the others may be waiting for the store. */
    public void sendToAllPartitions() {
        for (PartitionId partitionId : partitions) {
            for (boolean idempotent : List.of(true, false)) {
                producers.add(new SimulatedProducer(cluster, checker.getHistory(partitionId), idempotent));
                producers.getLast().sendBatch();
            }
        }
    }

    /** Runs until a new producer's batches are acknowledged. */
    public void produceBatches(PartitionId partitionId, int batchCount) {
        new SimulatedProducer(cluster, checker.getHistory(partitionId), true).produceBatches(batchCount);
    }

    /** Runs until a new consumer has read every record that any client has observed. */
    public void readEverything() {
        SimulatedConsumer consumer = new SimulatedConsumer(cluster, checker, "audit", partitions);
        consumer.startConsuming();
        waitUntilRead(List.of(consumer));
        consumer.stopConsuming();
    }

    /** Runs until {@code consumers} have read everything. The total time depends on the records; the longest stall does not. */
    private void waitUntilRead(List<SimulatedConsumer> consumers) {
        long deadlineNanos = simulation.getNowNanos() + computeReadTimeout().toNanos();
        BooleanSupplier isDone = () -> consumers.stream().allMatch(SimulatedConsumer::hasReadEverything);
        LongSupplier sumPositions = () ->
                consumers.stream().mapToLong(SimulatedConsumer::sumPositions).sum();
        while (!isDone.getAsBoolean()) {
            long positionSum = sumPositions.getAsLong();
            simulation.runUntil(
                    () -> sumPositions.getAsLong() != positionSum || isDone.getAsBoolean(),
                    Duration.ofNanos(
                            Math.min(Simulation.DEFAULT_TIMEOUT.toNanos(), deadlineNanos - simulation.getNowNanos())));
        }
    }

    private Duration computeReadTimeout() {
        // A consumer that draws small fetch sizes reads about 15 cold records per second.
        int recordCount = partitions.stream()
                .mapToInt(partitionId ->
                        checker.getHistory(partitionId).getRecordIdsByOffset().size())
                .sum();
        return Simulation.DEFAULT_TIMEOUT.plusMillis(100L * recordCount);
    }

    public boolean hasRequestedPartitions() {
        return requestedPartitionCount == 0
                || cluster.getImage().getPartition(new PartitionId(getTopicId(), requestedPartitionCount - 1)) != null;
    }

    private void scheduleDiscovery() {
        simulation.schedule(DISCOVERY_INTERVAL, () -> {
            if (discovering) {
                discoverPartitions();
                scheduleDiscovery();
            }
        });
    }

    private void discoverPartitions() {
        Topic topic = cluster.getImage().getTopic(getTopicId());
        while (topic != null && partitions.size() < topic.partitions().size()) {
            addPartitions(List.of(new PartitionId(getTopicId(), partitions.size())));
        }
    }

    private void addPartitions(List<PartitionId> added) {
        partitions.addAll(added);
        for (PartitionId partitionId : added) {
            for (boolean idempotent : List.of(true, simulation.getRandom().nextBoolean())) {
                producers.add(new SimulatedProducer(cluster, checker.getHistory(partitionId), idempotent));
                producers.getLast().startProducing(produceInterval);
            }
            probers.add(new OffsetProber(cluster, checker, partitionId));
            if (reading) {
                probers.getLast().startProbing();
            }
        }
        liveConsumers.add(new SimulatedConsumer(cluster, checker, "live", added));
        replayConsumers.add(new SimulatedConsumer(cluster, checker, "replay", added));
        if (reading) {
            liveConsumers.getLast().startConsuming();
            replayConsumers.getLast().startConsuming();
        }
    }
}
