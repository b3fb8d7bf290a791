package io.tierlog.replication.repair;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.replication.protocol.RangeReader;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.SegmentRepair;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the damaged segments of one replica that are not yet uploaded with the batches of the other replicas, which are
 * queried in turn, and with its own intact batches where they have none. An uploaded one is evicted instead. Owned by the shard's event loop.
 */
public final class SegmentRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentRepairer.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);

    /** A replica also refuses a request while it starts, or cannot open its file. */
    private static final int MAX_REFUSED_ROUND_COUNT = 10;

    private static final int MAX_LEADER_WAIT_COUNT = 40;

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final LocalLog log;
    private final DiskBudget diskBudget;
    private final Supplier<Partition> partition;
    private final RangeReader rangeReader;
    private final Runnable repairListener;
    private final Runnable unrepairableListener;
    private final Function<LocalSegment, CompletableFuture<?>> openSegmentHandler;
    private boolean running;
    private boolean stopped;
    private int sourceIndex;

    /** The consecutive attempts in which this replica has led and lacked the space for a repair. */
    private int leaderWaitCount;

    /** The consecutive rounds in which every other replica has refused batches that are damaged here. */
    private int refusedRoundCount;

    /** {@code partition} returns the current metadata, and {@code repairListener} runs after each repaired segment. {@code unrepairableListener} is called repeatedly while every other replica answers that it lacks the damaged batches. {@code openSegmentHandler} is called repeatedly while the damaged segment is open, and so cannot be repaired. */
    public SegmentRepairer(
            NodeEnvironment environment,
            EventLoop loop,
            ClusterView cluster,
            LocalLog log,
            DiskBudget diskBudget,
            Supplier<Partition> partition,
            RangeReader rangeReader,
            Runnable repairListener,
            Runnable unrepairableListener,
            Function<LocalSegment, CompletableFuture<?>> openSegmentHandler) {
        this.environment = environment;
        this.loop = loop;
        this.cluster = cluster;
        this.log = log;
        this.diskBudget = diskBudget;
        this.partition = partition;
        this.rangeReader = rangeReader;
        this.repairListener = repairListener;
        this.unrepairableListener = unrepairableListener;
        this.openSegmentHandler = openSegmentHandler;
    }

    /** Returns the first damaged segment of {@code log} that the store cannot replace. */
    public static Optional<LocalSegment> findUnuploadedDamage(LocalLog log, Partition partition) {
        return log.getSegments().stream()
                .filter(segment -> segment.isDamaged()
                        && segment.getEndOffset() > partition.remoteLog().endOffset())
                .findFirst();
    }

    /** Repairs segments until none is damaged. */
    public void startRepair() {
        if (!running) {
            running = true;
            repairNextSegment();
        }
    }

    public void stopRepair() {
        stopped = true;
    }

    private void repairNextSegment() {
        Optional<LocalSegment> damaged = stopped ? Optional.empty() : findUnuploadedDamage(log, partition.get());
        if (damaged.isEmpty()) {
            running = false;
        } else if (!damaged.get().isClosed()) {
            loop.handleCompletion(openSegmentHandler.apply(damaged.get()), _ -> scheduleRetry(), _ -> scheduleRetry());
        } else if (reserveSpace(damaged.get())) {
            new Transfer(damaged.get()).requestBatches();
        } else {
            scheduleRetry();
        }
    }

    private void scheduleRetry() {
        loop.schedule(RETRY_INTERVAL, this::repairNextSegment);
    }

    /**
     * Without space for the copy, the upload by another ISR member makes the repair unnecessary. But only the leader uploads, and it stays
     * the leader if the other disks are full too.
     */
    private boolean reserveSpace(LocalSegment segment) {
        PartitionState state = partition.get().state();
        leaderWaitCount = state.leaderId() == cluster.getBrokerId() ? leaderWaitCount + 1 : 0;
        boolean isRequired = leaderWaitCount > MAX_LEADER_WAIT_COUNT
                || state.isr().stream().allMatch(id -> id == cluster.getBrokerId());
        if (!diskBudget.reserveSpace(segment.getSizeBytes(), isRequired)) {
            return false;
        }
        leaderWaitCount = 0;
        return true;
    }

    private List<BrokerRegistration> getSources() {
        return partition.get().state().replicas().stream()
                .filter(brokerId -> brokerId != cluster.getBrokerId())
                .flatMap(brokerId -> Stream.ofNullable(cluster.findBroker(brokerId)))
                .toList();
    }

    /** The copy of one segment. It takes each range from the next replica that has it. */
    private final class Transfer implements ConnectionHandler {
        private final LocalSegment segment;
        private final SegmentRepair repair;
        private final long endOffset;
        private long reservedBytes;
        private long nextOffset;
        private int failureCount;
        private int refusalCount;
        private @Nullable Connection connection;
        private @Nullable Timer responseTimer;

        Transfer(LocalSegment segment) {
            this.segment = segment;
            this.repair = log.startRepair(segment);
            this.nextOffset = segment.getStartOffset();
            this.endOffset = segment.getEndOffset();
            this.reservedBytes = segment.getSizeBytes();
        }

        void requestBatches() {
            List<BrokerRegistration> sources = getSources();
            if (isObsolete()) {
                abortTransfer();
                return;
            }
            if (failureCount >= sources.size()) {
                readOwnBatches();
                return;
            }
            if (connection == null) {
                BrokerRegistration source = sources.get(Math.floorMod(sourceIndex, sources.size()));
                int serviceIndex = RepairSource.getServiceIndex(source, log.getPartitionId());
                connection = environment.network().connect(source.replicationAddress(), serviceIndex, loop, this);
            }
            connection.send(RepairSource.createRequest(
                    environment.allocator(),
                    cluster.getClusterId(),
                    log.getPartitionId(),
                    segment.getEpoch(),
                    nextOffset,
                    endOffset));
            responseTimer = loop.schedule(RESPONSE_TIMEOUT, this::onClosed);
        }

        @Override
        public void onPartialFrame() {
            if (responseTimer != null) {
                responseTimer.cancel();
                responseTimer = loop.schedule(RESPONSE_TIMEOUT, this::onClosed);
            }
        }

        @Override
        public void onFrame(ByteBuf response) {
            if (responseTimer == null || stopped || !response.isReadable()) {
                onClosed();
                return;
            }
            if (!response.readBoolean()) {
                refusalCount++;
                onClosed();
                return;
            }
            responseTimer.cancel();
            responseTimer = null;
            try {
                appendBatches(response);
            } catch (CorruptDataException e) {
                switchSource();
            }
        }

        private boolean isObsolete() {
            return stopped
                    || !findUnuploadedDamage(log, partition.get()).equals(Optional.of(segment))
                    || !segment.isClosed()
                    || segment.getEndOffset() != endOffset;
        }

        private void readOwnBatches() {
            loop.handleCompletion(
                    rangeReader.readIntactRange(log, segment, nextOffset, endOffset),
                    batches -> {
                        try {
                            appendBatches(batches);
                        } catch (CorruptDataException e) {
                            failTransfer(e);
                        } finally {
                            batches.release();
                        }
                    },
                    failure -> {
                        recordFailedRound(failure);
                        waitForSource();
                    });
        }

        private void recordFailedRound(Throwable ownFailure) {
            boolean isRefused = refusalCount >= getSources().size() && ownFailure instanceof CorruptDataException;
            refusalCount = 0;
            refusedRoundCount = isRefused ? refusedRoundCount + 1 : 0;
            if (refusedRoundCount >= MAX_REFUSED_ROUND_COUNT) {
                unrepairableListener.run();
            }
        }

        /** Keeps the copied batches, whose source may be unavailable at the next attempt. */
        private void waitForSource() {
            if (nextOffset == segment.getStartOffset()) {
                abortTransfer();
            } else {
                failureCount = 0;
                loop.schedule(RETRY_INTERVAL, this::requestBatches);
            }
        }

        private void appendBatches(ByteBuf batches) throws CorruptDataException {
            nextOffset = RecordBatches.verifyBatches(batches, nextOffset, segment.getEpoch());
            failureCount = 0;
            refusalCount = 0;
            refusedRoundCount = 0;
            loop.handleCompletion(
                    repair.appendBatches(batches.retain()),
                    ignored -> {
                        if (nextOffset < endOffset || stopped) {
                            requestBatches();
                        } else {
                            commitTransfer();
                        }
                    },
                    this::failTransfer);
        }

        @Override
        public void onClosed() {
            if (responseTimer == null) {
                // A write is pending; the next request opens another connection.
                closeConnection();
            } else {
                responseTimer.cancel();
                responseTimer = null;
                switchSource();
            }
        }

        private void switchSource() {
            closeConnection();
            sourceIndex++;
            failureCount++;
            requestBatches();
        }

        private void commitTransfer() {
            closeConnection();
            loop.handleCompletion(
                    repair.commitRepair(),
                    ignored -> {
                        releaseSpace();
                        LOG.info(
                                "Repaired the offsets [{}, {}) of partition={} from another replica",
                                segment.getStartOffset(),
                                endOffset,
                                log.getPartitionId());
                        if (!stopped) {
                            repairListener.run();
                        }
                        repairNextSegment();
                    },
                    this::failTransfer);
        }

        private void failTransfer(Throwable failure) {
            LOG.warn(
                    "Cannot write the repair of the offsets [{}, {}) of partition={}; retrying: {}",
                    segment.getStartOffset(),
                    endOffset,
                    log.getPartitionId(),
                    failure.toString());
            abortTransfer();
        }

        private void abortTransfer() {
            closeConnection();
            repair.abortRepair();
            releaseSpace();
            scheduleRetry();
        }

        private void releaseSpace() {
            diskBudget.releaseSpace(reservedBytes);
            reservedBytes = 0;
        }

        private void closeConnection() {
            if (connection != null) {
                connection.close();
                connection = null;
            }
        }
    }
}
