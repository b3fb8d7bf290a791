package io.tierlog.simulation;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.client.InvariantChecker;
import io.tierlog.simulation.client.OffsetProber;
import io.tierlog.simulation.client.SimulatedCommitter;
import io.tierlog.simulation.client.SimulatedConsumer;
import io.tierlog.simulation.client.SimulatedProducer;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The execution of one seed: clients work while faults occur, then the faults end, and the cluster must recover, serve
 * the whole history and clean its bucket. Some seeds add the destruction of every broker disk.
 */
public final class SeedRun {
    private static final Logger LOG = LoggerFactory.getLogger(SeedRun.class);

    private static final long MAX_EVENT_COUNT = 3_000_000;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final InvariantChecker checker;
    private final List<SimulatedProducer> producers = new ArrayList<>();
    private List<PartitionId> partitions = List.of();
    /** The partition of the offsets topic, in the seeds that commit offsets; they end without a disaster. */
    private List<PartitionId> offsetsPartitions = List.of();

    public SeedRun(long seed) {
        this.cluster = new SimulatedCluster(seed, seed % 3 == 0 ? 5 : 3);
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.checker = new InvariantChecker(cluster);
        simulation.addEventHook(() -> {
            if (simulation.getEventCount() > MAX_EVENT_COUNT) {
                throw new AssertionError("Livelock: the run has exceeded %d events".formatted(MAX_EVENT_COUNT));
            }
        });
    }

    public Simulation getSimulation() {
        return simulation;
    }

    /** Runs the seed; a violated invariant or a cluster that does not recover throws an {@link AssertionError}. */
    public void executeRun() {
        try {
            createTopic();
            runWithFaults();
            checkHistory();
            switch (offsetsPartitions.isEmpty() ? random.nextInt(8) : -1) {
                case 0 -> eraseDisksAfterFullStop();
                case 1 -> eraseDisksAndRecover();
                case 2 -> checkBucketCleanup();
                case 3 -> restoreControllers();
                default -> {}
            }
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                    "seed=%d failed at timeMs=%d: %s%n%s"
                            .formatted(
                                    simulation.getSeed(),
                                    simulation.getNowNanos() / 1_000_000,
                                    e.getMessage(),
                                    describeState()),
                    e);
        }
    }

    private void createTopic() {
        if (random.nextInt(6) == 0) {
            cluster.getBrokers().forEach(broker -> broker.setCapacityBytes(400_000));
        }
        cluster.startAllNodes();
        cluster.waitUntilHealthy();
        Map<String, String> settings = new TreeMap<>();
        settings.put("segment.bytes", "65536");
        settings.put("segment.ms", cluster.chooseElement(List.of("150", "700", "3000", "900000")));
        settings.put("segment.jitter.ms", "100");
        settings.put("local.retention.ms", cluster.chooseElement(List.of("1", "1", "2000", "-2")));
        int retentionChoice = random.nextInt(6);
        if (retentionChoice < 2) {
            settings.put(
                    retentionChoice == 0 ? "retention.bytes" : "retention.ms", retentionChoice == 0 ? "50000" : "4000");
        }
        partitions = cluster.createTopic("events", random.nextInt(1, 4), settings);
        partitions.forEach(partitionId ->
                checker.getHistory(partitionId).allowDeletionBelow(retentionChoice < 2 ? Long.MAX_VALUE : 0));
        if (random.nextInt(4) == 0) {
            offsetsPartitions =
                    cluster.createTopic(Topic.OFFSETS_TOPIC_NAME, 1, Map.of("segment.ms", "700", "retention.ms", "-1"));
            offsetsPartitions.forEach(
                    partitionId -> checker.getHistory(partitionId).allowDeletionBelow(Long.MAX_VALUE));
        }
        LOG.info("Created partitions={} with settings={}", partitions, settings);
    }

    private void runWithFaults() {
        Duration interval = Duration.ofMillis(cluster.chooseElement(List.of(40, 150, 600)));
        List<OffsetProber> probers = partitions.stream()
                .map(partitionId -> new OffsetProber(cluster, checker, partitionId))
                .toList();
        for (PartitionId partitionId : partitions) {
            producers.add(new SimulatedProducer(cluster, checker.getHistory(partitionId), true));
            producers.add(new SimulatedProducer(cluster, checker.getHistory(partitionId), random.nextBoolean()));
        }
        SimulatedConsumer liveConsumer = new SimulatedConsumer(cluster, checker, "live", partitions);
        SimulatedConsumer replayConsumer = new SimulatedConsumer(cluster, checker, "replay", partitions);
        FaultInjector faults = new FaultInjector(
                cluster,
                checker,
                Stream.concat(partitions.stream(), offsetsPartitions.stream()).toList());
        List<SimulatedCommitter> committers = offsetsPartitions.stream()
                .flatMap(partitionId -> Stream.of("billing", "dispatch")
                        .map(groupId -> new SimulatedCommitter(cluster, partitionId, "events", groupId)))
                .toList();
        committers.forEach(SimulatedCommitter::startCommitting);
        producers.forEach(producer -> producer.startProducing(interval.multipliedBy(partitions.size())));
        probers.forEach(OffsetProber::startProbing);
        liveConsumer.startConsuming();
        replayConsumer.startConsuming();
        faults.startFaults();
        for (int round = random.nextInt(3, 8); round > 0; round--) {
            simulation.runFor(Duration.ofSeconds(2));
            replayConsumer.seekRandomly();
        }
        LOG.info("Ending the faults");
        faults.stopFaults();
        producers.forEach(SimulatedProducer::stopProducing);
        replayConsumer.stopConsuming();
        simulation.runUntil(() -> producers.stream().allMatch(SimulatedProducer::isIdle));
        cluster.waitUntilHealthy();
        simulation.runUntil(liveConsumer::hasReadEverything);
        liveConsumer.stopConsuming();
        committers.forEach(SimulatedCommitter::verifyAndStop);
        probers.forEach(OffsetProber::stopProbing);
    }

    /** Writes once more, uploads everything, and reads the whole history. */
    private void checkHistory() {
        LOG.info("Checking the history");
        for (PartitionId partitionId : partitions) {
            new SimulatedProducer(cluster, checker.getHistory(partitionId), true).produceBatches(1);
            if (random.nextBoolean()) {
                cluster.flushPartition(partitionId, false);
            }
        }
        readEverything();
        partitions.forEach(partitionId -> new OffsetProber(cluster, checker, partitionId).checkTimestamps());
        partitions.forEach(partitionId -> cluster.flushPartition(partitionId, false));
    }

    private void readEverything() {
        SimulatedConsumer consumer = new SimulatedConsumer(cluster, checker, "audit", partitions);
        consumer.startConsuming();
        simulation.runUntil(consumer::hasReadEverything);
        consumer.stopConsuming();
    }

    private void eraseDisksAfterFullStop() {
        LOG.info("Stopping the cluster and erasing every broker");
        partitions.forEach(partitionId -> cluster.flushPartition(partitionId, true));
        cluster.getBrokers().forEach(SimulatedBroker::stopGracefully);
        simulation.runFor(Duration.ofSeconds(1));
        List<Long> endOffsets = partitions.stream()
                .map(partitionId -> checker.getHistory(partitionId).getReportedLatestOffset())
                .toList();
        eraseAllBrokers();
        for (PartitionId partitionId : partitions) {
            long latestOffset =
                    new OffsetProber(cluster, checker, partitionId).awaitOffset(ListOffsetsRequest.LATEST_TIMESTAMP);
            checker.getHistory(partitionId)
                    .checkCondition(
                            latestOffset == endOffsets.get(partitionId.index()),
                            "The log resumed at offset=%d, not at %d",
                            latestOffset,
                            endOffsets.get(partitionId.index()));
        }
        if (partitions.stream()
                .allMatch(partitionId -> checker.getHistory(partitionId).getDeletableEndOffset() == 0)) {
            // The next sequence number of each producer is accepted only if its state came back from the store.
            producers.forEach(producer -> producer.produceBatches(1));
        }
        checkHistory();
    }

    private void eraseDisksAndRecover() {
        LOG.info("Killing and erasing every broker");
        partitions.forEach(
                partitionId -> new SimulatedProducer(cluster, checker.getHistory(partitionId), true).produceBatches(3));
        eraseAllBrokers();
        recoverPartitions(partitions);
    }

    /** Loses the controllers and some broker disks, just after a replica has fallen behind. */
    private void restoreControllers() {
        // Only a snapshot knows the assignments, and it follows a reassignment within seconds.
        simulation.runFor(Duration.ofSeconds(15));
        cluster.chooseElement(cluster.getBrokers()).getNode().crash();
        boolean toleratesCrash = partitions.stream()
                .allMatch(
                        partitionId -> cluster.getPartition(partitionId).state().minIsrSize() == 2);
        for (PartitionId partitionId : toleratesCrash ? partitions : List.<PartitionId>of()) {
            new SimulatedProducer(cluster, checker.getHistory(partitionId), true).produceBatches(random.nextInt(1, 60));
        }
        List<SimulatedBroker> erasedBrokers = cluster.getBrokers().stream()
                .filter(broker -> random.nextInt(3) == 0)
                .toList();
        LOG.info(
                "Restoring the controllers, without the disks of brokers {}",
                erasedBrokers.stream().map(SimulatedBroker::getBrokerId).toList());
        cluster.getBrokers().forEach(broker -> broker.getNode().losePower());
        erasedBrokers.forEach(broker -> broker.getNode().getDisk().erase());
        cluster.getControllers().restoreFromBucket();
        checker.acceptRestore();
        cluster.startAllNodes();
        recoverPartitions(partitions.stream()
                .filter(partitionId -> erasedBrokers.stream()
                                .filter(broker -> cluster.getPartition(partitionId)
                                        .state()
                                        .replicas()
                                        .contains(broker.getBrokerId()))
                                .count()
                        >= 2)
                .toList());
    }

    private void recoverPartitions(List<PartitionId> lostPartitions) {
        simulation.runUntil(() -> lostPartitions.stream()
                .allMatch(
                        partitionId -> cluster.getPartition(partitionId).state().readOnly()));
        // Responses from before the loss may still be on their way to consumers.
        simulation.runFor(Duration.ofSeconds(1));
        lostPartitions.forEach(checker::acceptTailLoss);
        readEverything();
        for (PartitionId partitionId : lostPartitions) {
            while (cluster.getPartition(partitionId).remoteLog().gaps().isEmpty()) {
                CompletableFuture<?> recovery =
                        cluster.sendToController(new ControllerRequest.RecoverPartition(partitionId));
                simulation.runUntil(recovery::isDone);
            }
        }
        cluster.waitUntilHealthy();
        checkHistory();
    }

    private void eraseAllBrokers() {
        for (SimulatedBroker broker : cluster.getBrokers()) {
            broker.getNode().losePower();
            broker.getNode().getDisk().erase();
        }
        cluster.startAllNodes();
    }

    private void checkBucketCleanup() {
        LOG.info("Waiting for the deletion of unreferenced objects");
        if (random.nextBoolean()) {
            UUID topicId = partitions.getFirst().topicId();
            // Clients that still wait for an answer need the topic to exist.
            simulation.runFor(Duration.ofSeconds(7));
            while (cluster.getImage().getTopic(topicId) != null) {
                CompletableFuture<?> deletion = cluster.sendToController(new ControllerRequest.DeleteTopic(topicId));
                simulation.runUntil(deletion::isDone);
            }
        }
        for (int seconds = 0; !checker.findOrphans().isEmpty(); seconds++) {
            if (seconds == 300) {
                throw new AssertionError("The bucket still has orphans: " + checker.findOrphans());
            }
            simulation.runFor(Duration.ofSeconds(1));
        }
    }

    private String describeState() {
        StringBuilder text = new StringBuilder();
        for (PartitionId partitionId :
                Stream.concat(partitions.stream(), offsetsPartitions.stream()).toList()) {
            Partition partition = cluster.getImage().getPartition(partitionId);
            if (partition != null) {
                text.append("  partition=%d %s logStartOffset=%d remoteEnd=%s%n"
                        .formatted(
                                partitionId.index(),
                                partition.state(),
                                partition.remoteLog().logStartOffset(),
                                partition.remoteLog().getEndPosition()));
            }
            for (SimulatedBroker broker : cluster.getBrokers()) {
                LocalLog log = broker.findLog(partitionId);
                if (log != null) {
                    text.append("    brokerId=%d start=%d highWatermark=%d end=%d synced=%s damaged=%s markers=%s%n"
                            .formatted(
                                    broker.getBrokerId(),
                                    log.getStartOffset(),
                                    log.getHighWatermark(),
                                    log.getEndOffset(),
                                    log.getSyncedPosition(),
                                    log.getSegments().stream()
                                            .filter(LocalSegment::isDamaged)
                                            .map(LocalSegment::getStartOffset)
                                            .toList(),
                                    log.getEpochs().stream()
                                            .map(epochMarker -> epochMarker.epoch() + "@" + epochMarker.startOffset())
                                            .toList()));
                }
            }
        }
        return text.toString();
    }
}
