package io.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierlog.common.Metrics;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.PowerLossMode;
import io.tierlog.simulatedio.ProcessTerminatedError;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Runs random changes, reads, repairs, crashes and power losses on the simulated disk against a model. */
class StorageModelTest {
    private static final Path DIRECTORY = Path.of("/data");
    private static final int STEP_COUNT = 600;

    @Test
    void matchesTheModelAcrossCrashes() {
        Map<String, Double> totals = new TreeMap<>();
        FuzzRunner.runSeeds(120, seed -> new Run(seed, totals).runSteps());
        System.out.println(totals);
        if (Long.getLong("fuzz.seed") == null) {
            assertThat(totals)
                    .allSatisfy((name, total) -> assertThat(total).as(name).isPositive());
        }
    }

    private static final class Run {
        private final Simulation simulation;
        private final RandomGenerator random;
        private final SimulatedNode node;
        private final Map<String, Double> totals;
        private final List<ModelReplica> replicas = new ArrayList<>();
        private final Set<Path> damagedPaths = new HashSet<>();
        private final Set<Path> pathsDamagedSinceStart = new HashSet<>();
        private final int maxPauseMicros;
        private StorageConfig config;
        private LocalStorage storage;
        private Metrics metrics;

        Run(long seed, Map<String, Double> totals) {
            this.totals = totals;
            simulation = new Simulation(seed);
            random = simulation.getRandom();
            node = simulation.createNode("broker");
            maxPauseMicros = random.nextBoolean() ? 3000 : 50;
            for (int index = random.nextInt(1, 7); index > 0; index--) {
                replicas.add(new ModelReplica(new PartitionId(new UUID(1, seed), index), random));
            }
        }

        void runSteps() throws IOException {
            restartNode();
            for (int step = 0; step < STEP_COUNT; step++) {
                runStep(replicas.get(random.nextInt(replicas.size())));
                if (!node.isRunning()) {
                    restartNode();
                }
            }
            node.getDisk().cancelScheduledCrash();
            node.resumeWorkers();
            simulation.runFor(Duration.ofMinutes(1));
            checkIdleState();
            replicas.forEach(replica -> replica.captureVersion().run());
            node.losePower();
            restartNode();
        }

        private void runStep(ModelReplica replica) throws IOException {
            int choice = random.nextInt(1000);
            if (choice < 8) {
                scheduleCrash(40);
            } else if (choice < 11) {
                node.losePower();
            } else if (choice < 20) {
                simulation.runFor(Duration.ofSeconds(random.nextInt(12)));
            } else if (choice < 30) {
                Runnable markDurable = replica.captureVersion();
                getStore(replica).writeCheckpoint().thenRun(markDurable);
            } else if (choice < 38) {
                String workerName = List.of("wal", "segment", "checkpoint").get(random.nextInt(3));
                node.stallWorkers(name -> name.startsWith(workerName));
            } else if (choice < 45) {
                node.resumeWorkers();
            } else if (choice < 55) {
                damageSegment(replica);
            } else if (choice < 60) {
                // A burst fills the tail cache, so that appends are refused and other changes are queued.
                for (int count = 0; count < 100; count++) {
                    replicas.get(random.nextInt(replicas.size())).applyBurstChange();
                }
            } else if (choice < 150) {
                readSegment(replica, choice < 75);
            } else if (choice < 400) {
                simulation.runFor(Duration.ofNanos(1000L * random.nextInt(maxPauseMicros)));
            } else {
                replica.applyRandomChange();
                replica.checkState();
            }
        }

        private void scheduleCrash(int maxOperationCount) {
            if (random.nextInt(3) == 0) {
                node.crashAtDiskOperation(random.nextInt(1, maxOperationCount));
            } else {
                node.losePowerAtDiskOperation(random.nextInt(1, maxOperationCount), PowerLossMode.RANDOM);
            }
        }

        private void restartNode() throws IOException {
            while (!node.isRunning()) {
                collectMetrics();
                node.resumeWorkers();
                if (config == null || random.nextInt(4) == 0) {
                    config = drawConfig();
                }
                pathsDamagedSinceStart.clear();
                NodeEnvironment environment = node.start();
                metrics = environment.metrics();
                if (random.nextInt(3) == 0) {
                    scheduleCrash(80);
                }
                try {
                    storage = SimulatedStorage.openStorage(environment, config);
                } catch (ProcessTerminatedError _) {
                    totals.merge("crashes during recovery", 1.0, Double::sum);
                    continue;
                }
                assertThat(storage.isDamaged()).isFalse();
                replicas.forEach(replica -> replica.recoverFrom(getStore(replica)));
                checkAllSegments();
            }
        }

        private StorageConfig drawConfig() {
            return new StorageConfig(
                    DIRECTORY,
                    random.nextInt(1, 4),
                    new WalConfig(
                            /* tailCacheBytes= */ Disk.BLOCK_SIZE * random.nextInt(16, 40),
                            /* fileBytes= */ Disk.BLOCK_SIZE * random.nextInt(4, 20),
                            /* checkpointBytes= */ Disk.BLOCK_SIZE * random.nextLong(1, 200),
                            /* checkpointInterval= */ Duration.ofSeconds(10),
                            /* bypassBytes= */ random.nextInt(1, 4000)),
                    new SegmentFileConfig(
                            /* ioBufferBytes= */ Disk.BLOCK_SIZE * random.nextInt(2, 6),
                            /* indexIntervalBytes= */ random.nextInt(1, 4000),
                            /* maxOpenFiles= */ random.nextInt(1, 5),
                            /* flushDelay= */ Duration.ofSeconds(2)),
                    new SpareFileConfig(
                            /* minFileBytes= */ random.nextInt(2000),
                            /* maxBytes= */ random.nextInt(100_000),
                            /* expiration= */ Duration.ofSeconds(10)),
                    Duration.ofDays(7),
                    /* producerStateBytes= */ 4 << 20);
        }

        private void collectMetrics() {
            if (metrics != null) {
                for (String name : List.of(
                        "append_waits_total",
                        "checkpoints_total",
                        "segment_files_reused_total",
                        "segments_damaged_total",
                        "wal_bypassed_bytes_total",
                        "tail_cache_misses_total")) {
                    totals.merge(name, metrics.getValue(name), Double::sum);
                }
            }
        }

        private void checkAllSegments() throws IOException {
            for (ModelReplica replica : replicas) {
                for (ModelLog.Segment segment : replica.getModel().segments()) {
                    checkSegmentFile(replica, segment);
                }
            }
        }

        /** When idle, every segment has a file, no other file is left, and the WAL has shrunk. */
        private void checkIdleState() throws IOException {
            replicas.forEach(ModelReplica::checkState);
            List<Path> expectedPaths = replicas.stream()
                    .flatMap(replica -> replica.log.getSegments().stream())
                    .map(LocalSegment::getPath)
                    .toList();
            List<Path> paths = node.getDisk().listFiles();
            assertThat(paths.stream().filter(path -> path.startsWith(DIRECTORY.resolve("logs"))))
                    .containsExactlyInAnyOrderElementsOf(expectedPaths);
            assertThat(storage.getLogBytes())
                    .isEqualTo(replicas.stream()
                            .mapToLong(replica -> replica.log.getSizeBytes())
                            .sum());
            assertThat(paths.stream().filter(path -> path.toString().endsWith(".wal")))
                    .hasSizeLessThanOrEqualTo(2 * config.shardCount());
            assertThat(node.getDisk().getOpenFileCount())
                    .isLessThanOrEqualTo(
                            config.shardCount() * (config.segmentFiles().maxOpenFiles() + 1));
            checkAllSegments();
        }

        private void readSegment(ModelReplica replica, boolean isFromFile) throws IOException {
            List<ModelLog.Segment> segments = replica.getModel().segments();
            if (!replica.isCutPending() && !segments.isEmpty()) {
                ModelLog.Segment segment = segments.get(random.nextInt(segments.size()));
                if (ModelChecks.checkTailRead(replica.log, segment, random)) {
                    totals.merge("tail cache hits", 1.0, Double::sum);
                }
                if (isFromFile) {
                    checkSegmentFile(replica, segment);
                }
            }
        }

        private void damageSegment(ModelReplica replica) throws IOException {
            List<ModelLog.Segment> segments = replica.getModel().segments();
            if (replica.isCutPending()
                    || segments.isEmpty()
                    || !segments.getFirst().isClosed()) {
                return;
            }
            node.resumeWorkers();
            simulation.runFor(Duration.ofMillis(500));
            if (node.isRunning()) {
                Path path = replica.log.getSegments().getFirst().getPath();
                damagedPaths.add(path);
                pathsDamagedSinceStart.add(path);
                long position = random.nextLong(node.getDisk().getFileSize(path));
                switch (random.nextInt(3)) {
                    case 0 -> node.getDisk().corruptFile(path, position);
                    case 1 -> node.getDisk().truncateFile(path, position);
                    default -> node.getDisk().getFileAccess().delete(path);
                }
                checkSegmentFile(replica, segments.getFirst());
            }
        }

        /** A file that the test has damaged is read until the damage shows, and is then repaired. */
        private void checkSegmentFile(ModelReplica replica, ModelLog.Segment expected) throws IOException {
            LocalSegment segment = replica.log.findSegment(expected.getStartOffset());
            SegmentReader reader =
                    node.isRunning() ? await(replica.log.openSegment(segment, expected.getEndOffset())) : null;
            if (!node.isRunning()) {
                return;
            }
            try {
                ModelChecks.checkSegmentFile(reader, expected, random);
                reader.findMaxTimestamp(new OffsetRange(0, Long.MAX_VALUE));
                // A cached footer hides the damage of the stored one until the next start.
                if (!pathsDamagedSinceStart.contains(segment.getPath())) {
                    damagedPaths.remove(segment.getPath());
                }
            } catch (IOException e) {
                if (!damagedPaths.contains(segment.getPath())) {
                    throw e;
                }
                repairSegment(replica, segment, expected);
            }
        }

        private void repairSegment(ModelReplica replica, LocalSegment segment, ModelLog.Segment expected)
                throws IOException {
            int previousReportCount = replica.damageReportCount;
            simulation.runUntil(() ->
                    !node.isRunning() || (segment.isDamaged() && replica.damageReportCount > previousReportCount));
            SegmentRepair repair = replica.log.startRepair(segment);
            for (ModelLog.Batch batch : expected.batches()) {
                await(repair.appendBatches(Unpooled.wrappedBuffer(batch.bytes())));
            }
            await(repair.commitRepair());
            if (node.isRunning()) {
                assertThat(segment.isDamaged()).isFalse();
                damagedPaths.remove(segment.getPath());
                checkSegmentFile(replica, expected);
            }
        }

        /** Returns null if the node has crashed. */
        private <T> T await(CompletableFuture<T> future) {
            node.resumeWorkers();
            simulation.runUntil(() -> future.isDone() || !node.isRunning());
            return node.isRunning() ? future.join() : null;
        }

        private LogStore getStore(ModelReplica replica) {
            return storage.getLogStore(replica.partitionId.getShardIndex(config.shardCount()));
        }
    }
}
