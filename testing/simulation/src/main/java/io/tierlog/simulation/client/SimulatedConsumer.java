package io.tierlog.simulation.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Partition;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.check.CommitHistory;
import io.tierlog.simulation.cluster.ClientConnection;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A consumer that reads some partitions from one broker at a time, with random fetch parameters, with or without a
 * session, and checks every response. It sends no current leader epoch, so nothing protects it from a stale leader.
 */
public final class SimulatedConsumer {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedConsumer.class);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final InvariantChecker checker;
    private final String name;
    private final Map<PartitionId, Long> positions = new LinkedHashMap<>();
    private final Map<PartitionId, LogPosition> lastBatchEnds = new HashMap<>();
    private final String rack;
    private final boolean usesSession;
    private final Map<PartitionId, Integer> preferredBrokerIds = new HashMap<>();
    private boolean running;

    /** The state of one connection, of which {@code readSession} belongs to the broker. */
    private static final class Session {
        private final ClientConnection connection;
        private final Set<PartitionId> partitions;
        private final Map<PartitionId, Long> sentPositions = new HashMap<>();
        private @Nullable ReadSession readSession;
        private int remainingFetchCount;

        Session(ClientConnection connection, Set<PartitionId> partitions, int fetchCount) {
            this.connection = connection;
            this.partitions = partitions;
            this.remainingFetchCount = fetchCount;
        }
    }

    public SimulatedConsumer(
            SimulatedCluster cluster, InvariantChecker checker, String name, List<PartitionId> partitions) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.checker = checker;
        this.name = name;
        this.rack = simulation.getRandom().nextInt(4) == 0
                ? cluster.chooseElement(cluster.getBrokers()).getRack()
                : "";
        this.usesSession = simulation.getRandom().nextBoolean();
        partitions.forEach(partitionId -> positions.put(partitionId, 0L));
    }

    public void startConsuming() {
        running = true;
        openSession();
    }

    public void stopConsuming() {
        running = false;
    }

    /** Moves to a random offset that is known to exist or to have existed. */
    public void seekRandomly() {
        positions.replaceAll((partitionId, position) -> {
            NavigableMap<Long, Long> records = checker.getHistory(partitionId).getRecordIdsByOffset();
            long firstOffset = checker.getCommits(partitionId).getFirstOffset();
            long distance = simulation.getRandom().nextLong(Math.clamp(position - firstOffset, 0, 10_000) + 1L);
            return Objects.requireNonNullElse(records.floorKey(firstOffset + distance), 0L);
        });
    }

    /** Returns whether this consumer has passed every record that any client has observed. */
    public boolean hasReadEverything() {
        return findUnreadPartitions().isEmpty();
    }

    /** Returns a number that changes when this consumer advances in any partition. */
    long sumPositions() {
        return positions.values().stream().mapToLong(Long::longValue).sum();
    }

    private List<PartitionId> findUnreadPartitions() {
        return positions.entrySet().stream()
                .filter(entry -> checker.getHistory(entry.getKey())
                                .getRecordIdsByOffset()
                                .ceilingKey(entry.getValue())
                        != null)
                .map(Map.Entry::getKey)
                .toList();
    }

    private void openSession() {
        if (!running) {
            return;
        }
        List<PartitionId> unreadPartitions = findUnreadPartitions();
        PartitionId chosen =
                cluster.chooseElement(unreadPartitions.isEmpty() ? List.copyOf(positions.keySet()) : unreadPartitions);
        Integer preferredBrokerId = preferredBrokerIds.remove(chosen);
        ClientConnection connection = preferredBrokerId != null
                ? cluster.connectToBroker(preferredBrokerId)
                : cluster.connectToLeader(chosen);
        Session session = new Session(
                connection,
                new LinkedHashSet<>(positions.keySet()),
                1 + simulation.getRandom().nextInt(30));
        sendFetch(session);
    }

    private void sendFetch(Session current) {
        RandomGenerator random = simulation.getRandom();
        int maxBytes = random.nextInt(4) == 0 ? random.nextInt(2_000) : 1 << 20;
        int partitionMaxBytes = random.nextInt(4) == 0 ? random.nextInt(2_000) : 1 << 20;
        ReadSession.FetchOptions options = new ReadSession.FetchOptions(
                random.nextInt(5) == 0 ? 3_000 : 1, maxBytes, random.nextInt(5) == 0 ? 0 : 300, true, rack);
        Map<PartitionId, LogPosition> updates = new LinkedHashMap<>();
        List<PartitionId> removals = current.sentPositions.keySet().stream()
                .filter(id -> !current.partitions.contains(id))
                .sorted()
                .toList();
        removals.forEach(current.sentPositions::remove);
        for (PartitionId partitionId : current.partitions) {
            Long position = Objects.requireNonNull(positions.get(partitionId));
            if (!position.equals(current.sentPositions.put(partitionId, position)) || !usesSession) {
                LogPosition batchEnd = lastBatchEnds.get(partitionId);
                updates.put(
                        partitionId,
                        batchEnd != null && batchEnd.endOffset() == position
                                ? batchEnd
                                : new LogPosition(-1, position));
            }
        }
        CompletableFuture<List<ReadSession.PartitionRead>> response = current.connection.callBroker(
                service -> {
                    ReadSession readSession =
                            current.readSession != null ? current.readSession : service.openReadSession(name);
                    current.readSession = usesSession ? readSession : null;
                    removals.forEach(readSession::removePartition);
                    updates.forEach((partitionId, position) -> readSession.updatePartition(
                            partitionId, position.endOffset(), -1, position.epoch(), partitionMaxBytes));
                    CompletableFuture<List<ReadSession.PartitionRead>> reads = new CompletableFuture<>();
                    readSession.fetchRecords(options, result -> {
                        if (!usesSession) {
                            readSession.close();
                        }
                        reads.complete(result.stream()
                                .map(SimulatedConsumer::transferRead)
                                .toList());
                    });
                    return reads;
                },
                FETCH_TIMEOUT);
        // A scheduled task lets a failed check escape, which a dependent stage of the future would swallow.
        response.whenComplete((reads, failure) -> simulation.schedule(Duration.ofMillis(random.nextInt(1, 30)), () -> {
            if (failure == null) {
                handleResponse(current, reads, maxBytes);
            }
            if (failure == null && running && !current.partitions.isEmpty() && --current.remainingFetchCount > 0) {
                sendFetch(current);
            } else {
                closeSession(current);
            }
        }));
    }

    /** Releases the broker's buffer as a socket does, since the response may never reach the client. */
    private static ReadSession.PartitionRead transferRead(ReadSession.PartitionRead read) {
        ByteBuf records = Unpooled.copiedBuffer(read.records());
        read.records().release();
        return read.withRecords(records);
    }

    private void closeSession(Session current) {
        current.connection.sendRequest(service -> {
            if (current.readSession != null) {
                current.readSession.close();
            }
        });
        current.connection.close();
        simulation.schedule(Duration.ofMillis(simulation.getRandom().nextInt(10, 100)), this::openSession);
    }

    private void handleResponse(Session current, List<ReadSession.PartitionRead> reads, int maxBytes) {
        long totalBytes = 0;
        int batchCount = 0;
        for (ReadSession.PartitionRead read : reads) {
            PartitionHistory history = checker.getHistory(read.partitionId());
            long fetchOffset = Objects.requireNonNull(current.sentPositions.get(read.partitionId()));
            totalBytes += read.records().readableBytes();
            LOG.trace(
                    "Consumer {} (rack={}) at fetchOffset={} got {} from brokerId={}",
                    name,
                    rack,
                    fetchOffset,
                    read,
                    current.connection.getBrokerId());
            LogPosition divergingPosition = read.divergingPosition();
            if (divergingPosition != null) {
                history.checkCondition(
                        history.isRolledBack(new OffsetRange(divergingPosition.endOffset(), fetchOffset)),
                        "fetchOffset=%d was reported as truncated to %s",
                        fetchOffset,
                        divergingPosition);
                positions.replace(read.partitionId(), fetchOffset, divergingPosition.endOffset());
            } else if (read.error() == Errors.OFFSET_OUT_OF_RANGE) {
                CommitHistory commits = checker.getCommits(read.partitionId());
                long logStartOffset = commits.getHiddenEndOffset();
                history.checkCondition(
                        fetchOffset < logStartOffset,
                        "fetchOffset=%d was reported out of range (logStartOffset=%d)",
                        fetchOffset,
                        logStartOffset);
                // The records that a restore or an undelete brings back must be read too, also if this broker is stale.
                Partition partition = cluster.getImage().getPartition(read.partitionId());
                long visibleOffset = Math.min(
                        read.logStartOffset(),
                        partition == null ? 0 : partition.remoteLog().logStartOffset());
                positions.replace(
                        read.partitionId(), fetchOffset, Math.clamp(visibleOffset, fetchOffset, logStartOffset));
            } else if (read.error() != Errors.NONE) {
                current.partitions.remove(read.partitionId());
            } else if (read.preferredReplicaId() > 0) {
                preferredBrokerIds.put(read.partitionId(), read.preferredReplicaId());
                current.partitions.remove(read.partitionId());
            } else {
                batchCount += checkRecords(history, read, fetchOffset);
            }
            read.records().release();
            history.checkCondition(
                    totalBytes <= maxBytes || batchCount == 1,
                    "A response of %d batches has %d bytes, above maxBytes=%d",
                    batchCount,
                    totalBytes,
                    maxBytes);
        }
    }

    private void checkSkippedOffsets(PartitionHistory history, long startOffset, long endOffset) {
        history.checkCondition(
                checker.getCompactionCheck(history.getPartitionId()).wasRemoved(startOffset, endOffset),
                "A batch lacks the offsets [%d, %d), which no compaction has removed and no election has skipped",
                startOffset,
                endOffset);
    }

    private int checkRecords(PartitionHistory history, ReadSession.PartitionRead read, long fetchOffset) {
        long position = fetchOffset;
        int batchCount = 0;
        for (RecordBatch batch :
                MemoryRecords.readableRecords(read.records().nioBuffer()).batches()) {
            batch.ensureValid();
            batchCount++;
            if (batch.countOrNull() == 0 && batch.partitionLeaderEpoch() == RecordBatch.NO_PARTITION_LEADER_EPOCH) {
                long gapEndOffset = checker.skipGaps(read.partitionId(), position);
                history.checkCondition(
                        batch.nextOffset() <= gapEndOffset && position < batch.nextOffset(),
                        "An empty batch moved offset=%d to %d, which skips more than a gap",
                        position,
                        batch.nextOffset());
                position = batch.nextOffset();
                continue;
            }
            long batchStartPosition = position;
            // A replica whose metadata lacks a gap may still serve the committed records inside it.
            if (batch.baseOffset() > position) {
                position = checker.skipGaps(read.partitionId(), position);
            }
            while (batch.baseOffset() > position
                    && checker.getCompactionCheck(read.partitionId()).wasRemoved(position, position + 1)) {
                position = checker.skipGaps(read.partitionId(), position + 1);
            }
            // A response may have a skip that the steps above have passed, also one that a later gap covers.
            if (checker.getCommits(read.partitionId()).passSkips(batch.baseOffset()) > batch.baseOffset()) {
                position = Math.min(position, Math.max(batch.baseOffset(), batchStartPosition));
            }
            history.checkCondition(
                    batch.baseOffset() <= position && position <= batch.lastOffset(),
                    "Expected offset=%d, but got a batch of [%d, %d]",
                    position,
                    batch.baseOffset(),
                    batch.lastOffset());
            history.checkCondition(
                    batch.lastOffset() < read.highWatermark(),
                    "offset=%d was served with highWatermark=%d",
                    batch.lastOffset(),
                    read.highWatermark());
            checker.checkRead(read.partitionId(), batch.nextOffset(), false);
            long nextOffset = batch.baseOffset();
            for (Record logRecord : batch) {
                history.observeRecord(logRecord.offset(), TestRecords.readRecordId(logRecord));
                checkSkippedOffsets(history, Math.max(nextOffset, position), logRecord.offset());
                nextOffset = logRecord.offset() + 1;
            }
            checkSkippedOffsets(history, Math.max(nextOffset, position), batch.nextOffset());
            position = batch.nextOffset();
            history.observeBatchEnd(batch.partitionLeaderEpoch(), position);
            lastBatchEnds.put(read.partitionId(), new LogPosition(batch.partitionLeaderEpoch(), position));
        }
        positions.replace(read.partitionId(), fetchOffset, position);
        return batchCount;
    }
}
