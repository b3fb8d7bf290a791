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
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.SegmentRepair;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the damaged segments of one replica that are not yet uploaded with the batches of the other replicas, which are
 * queried in turn. An uploaded one is evicted instead. Owned by the shard's event loop.
 */
public final class SegmentRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentRepairer.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final LocalLog log;
    private final DiskBudget diskBudget;
    private final Supplier<Partition> partition;
    private final Runnable repairListener;
    private boolean running;
    private boolean stopped;
    private int sourceIndex;

    /** {@code partition} returns the current metadata, and {@code repairListener} runs after each repaired segment. */
    public SegmentRepairer(
            NodeEnvironment environment,
            EventLoop loop,
            ClusterView cluster,
            LocalLog log,
            DiskBudget diskBudget,
            Supplier<Partition> partition,
            Runnable repairListener) {
        this.environment = environment;
        this.loop = loop;
        this.cluster = cluster;
        this.log = log;
        this.diskBudget = diskBudget;
        this.partition = partition;
        this.repairListener = repairListener;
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
        } else if (damaged.get().isClosed() && !getSources().isEmpty() && reserveSpace(damaged.get())) {
            new Transfer(damaged.get()).requestBatches();
        } else {
            loop.schedule(RETRY_INTERVAL, this::repairNextSegment);
        }
    }

    /** Without space for the copy, the upload by another ISR member makes the repair unnecessary, if there is one. */
    private boolean reserveSpace(LocalSegment segment) {
        boolean isRequired = partition.get().state().isr().stream().allMatch(id -> id == cluster.getBrokerId());
        return diskBudget.reserveSpace(segment.getSizeBytes(), isRequired);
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
            if (stopped || failureCount >= sources.size()) {
                abortTransfer();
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
            if (responseTimer == null || stopped || !response.isReadable() || !response.readBoolean()) {
                onClosed();
                return;
            }
            responseTimer.cancel();
            responseTimer = null;
            try {
                nextOffset = RecordBatches.verifyBatches(response, nextOffset, segment.getEpoch());
            } catch (CorruptDataException e) {
                switchSource();
                return;
            }
            failureCount = 0;
            loop.handleCompletion(
                    repair.appendBatches(response.retain()),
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
            loop.schedule(RETRY_INTERVAL, SegmentRepairer.this::repairNextSegment);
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
