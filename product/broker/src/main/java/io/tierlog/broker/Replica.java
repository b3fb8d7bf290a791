package io.tierlog.broker;

import io.tierlog.broker.partition.ReadablePartition;
import io.tierlog.broker.partition.RemoteOnlyPartition;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.broker.partition.TieredPartition;
import io.tierlog.broker.transaction.TransactionRouter;
import io.tierlog.broker.write.AppendQueue;
import io.tierlog.broker.write.PartitionDurability;
import io.tierlog.broker.write.PartitionWriter;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.Topic;
import io.tierlog.replication.PartitionReplication;
import io.tierlog.replication.ShardReplication;
import io.tierlog.replication.leader.PartitionLeader;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.tiering.PartitionTiering;
import io.tierlog.tiering.tail.CommitAge;
import io.tierlog.tiering.tail.TailCursor;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One local replica: it joins the log, its replication, its tiering and its clients. Owned by the shard's event loop. */
final class Replica implements PartitionReplication.Listener {
    private final int brokerId;

    private final Clock clock;
    private final EventLoop loop;
    private final AppendQueue appendQueue;
    private final TransactionRouter transactionRouter;
    private final LocalLog log;
    private final CommitAge commitAge;
    private final PartitionTiering tiering;
    private final ShardTailAccess tail;
    private final PartitionReplication replication;
    private final ServedPartition served;
    private @Nullable PartitionWriter writer;

    Replica(
            int brokerId,
            NodeEnvironment environment,
            EventLoop loop,
            AppendQueue appendQueue,
            TransactionRouter transactionRouter,
            ShardReplication shardReplication,
            PartitionTiering tiering,
            LocalLog log,
            Topic topic,
            Partition partition,
            ShardTailAccess tail) {
        this.brokerId = brokerId;

        this.clock = environment.clock();
        this.loop = loop;
        this.appendQueue = appendQueue;
        this.transactionRouter = transactionRouter;
        this.log = log;
        this.commitAge = new CommitAge(clock, tail.getUploads(), log);
        this.tiering = tiering;
        this.tail = tail;
        this.replication = shardReplication.openLog(log, topic, partition, this);
        this.served = new ServedPartition(
                brokerId,
                log.getPartitionId(),
                topic,
                partition.state(),
                createReadablePartition(partition),
                replication::isFollowing);
    }

    ServedPartition getServedPartition() {
        return served;
    }

    /** Those with an open transaction come first. Flink takes an empty list for "every producer of the cluster". */
    Map<ProducerIdentity, Long> listProducers(int maxCount) {
        Map<ProducerIdentity, Long> producers = new LinkedHashMap<>();
        log.getTransactions().listOpenTransactions(log.getEndOffset()).stream()
                .limit(maxCount)
                .forEach(open -> producers.put(
                        new ProducerIdentity(open.producerId(), open.producerEpoch()), open.firstOffset()));
        for (Map.Entry<Long, Short> producer : log.listProducers(maxCount)) {
            if (producers.size() < maxCount) {
                producers.putIfAbsent(new ProducerIdentity(producer.getKey(), producer.getValue()), -1L);
            }
        }
        return producers;
    }

    LocalLog getLog() {
        return log;
    }

    PartitionTiering getTiering() {
        return tiering;
    }

    /** Returns the writer of {@code leaderEpoch} (-1: any), or throws the error for a client that needs a writable leader. */
    PartitionWriter requireWriter(int leaderEpoch) {
        served.checkLeaderEpoch(leaderEpoch);
        served.requireLeadership();
        served.checkNotIsolated();
        return Objects.requireNonNull(writer);
    }

    /** See {@link PartitionDurability#awaitLatestOffset}. A read-only leader serves only what the bucket has. */
    CompletableFuture<Void> awaitLatestOffset(boolean readCommitted, int timeoutMs) {
        return writer == null
                ? CompletableFuture.allOf()
                : writer.getDurability().awaitLatestOffset(readCommitted, timeoutMs);
    }

    /** Completes once the bucket has the records that are committed now, whatever the topic's settings. */
    CompletableFuture<Void> awaitStoredCommits(int timeoutMs) {
        return writer == null
                ? CompletableFuture.allOf()
                : writer.getDurability().awaitBucket(log.getHighWatermark(), timeoutMs);
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    void updateMetadata(Topic topic, Partition partition) {
        boolean visibleToReaders = partition.state() != served.getState()
                || topic.isDeleted()
                || partition.remoteLog().logStartOffset()
                        != served.getRemoteLog().logStartOffset();
        served.setMetadata(topic, partition.state(), createReadablePartition(partition));
        tiering.updateMetadata(topic, partition.remoteLog());
        replication.updateMetadata(topic, partition);
        if (writer != null) {
            writer.onMetadataChanged();
        }
        served.notifyMetadataListeners();
        if (visibleToReaders) {
            served.notifyWatchers();
        }
    }

    /** Sets and returns whether this replica has lost both the controller and a part of its ISR. */
    boolean updateIsolation(boolean controllerLost, boolean mayLackChanges) {
        boolean isolated = mayLackChanges || (controllerLost && !replication.reachesIsr());
        if (isolated != served.isIsolated()) {
            served.setIsolated(isolated);
            if (writer != null && isolated) {
                writer.getDurability().failWaiters();
            }
            served.notifyMetadataListeners();
            served.notifyWatchers();
        }
        return isolated;
    }

    /** Ends all use of the replica; {@link #discardLog} follows. */
    void closeReplica() {
        served.markDeleted();
        replication.close();
        served.notifyMetadataListeners();
        served.notifyWatchers();
        tiering.close();
    }

    void discardLog() {
        replication.discardLog();
    }

    void applyDiskPressure() {
        if (writer != null) {
            writer.applyDiskPressure();
        }
    }

    ReplicaStatus getStatus() {
        return new ReplicaStatus(
                log.getPartitionId(),
                served.isLeader(),
                log.getStartOffset(),
                served.getRecords().getHighWatermark(),
                log.getEndOffset(),
                log.getSizeBytes(),
                tiering.getBacklogBytes(),
                tiering.getBacklogAgeMs(),
                (int) log.getSegments().stream().filter(LocalSegment::isDamaged).count(),
                served.getProducedBytes(),
                served.getFetchedBytes());
    }

    @Override
    public void onLeadershipStarted(PartitionLeader leader) {
        TailCursor cursor = tail.getUploads()
                .openCursor(log, leader.getLeaderEpoch(), served.getRemoteLog(), commitAge, tiering::closeSegmentBelow);
        PartitionDurability durability = new PartitionDurability(served, log, leader, cursor, appendQueue.getWaits());
        writer = new PartitionWriter(
                clock, loop, served, log, tiering, leader, transactionRouter, appendQueue, durability);
        served.setLeadership(leader);
        tiering.startLeading(leader.getLeaderEpoch());
        tiering.adoptOpenSegment();
    }

    @Override
    public void onLeadershipEnded() {
        PartitionWriter endedWriter = Objects.requireNonNull(writer);
        writer = null;
        served.setLeadership(null);
        tiering.stopLeading();
        endedWriter.closeWriter();
    }

    @Override
    public void onRecoveryUploadStarted(int leaderEpoch) {
        tiering.startLeading(leaderEpoch);
        // No writable leader is elected before the gap, so the end of the last segment is final.
        tiering.onEpochMarkerCommitted();
    }

    @Override
    public void onRecoveryUploadEnded() {
        tiering.stopLeading();
    }

    @Override
    public void onCommitted() {
        commitAge.recordCommit();
        if (writer != null) {
            tiering.onEpochMarkerCommitted();
            writer.onCommitted();
        }
        served.notifyWatchers();
        tiering.onLogChanged();
    }

    @Override
    public void onLeaderSynced() {
        Objects.requireNonNull(writer).getDurability().onSynced();
    }

    @Override
    public void onSegmentCloseRequired() {
        tiering.closeSegmentBelow(log.getEndOffset());
    }

    @Override
    public void onSegmentsChanged() {
        tiering.onLogChanged();
    }

    @Override
    public CompletableFuture<byte[]> readRemoteProducerSnapshot() {
        return tiering.readRemoteProducerSnapshot();
    }

    @Override
    public CompletableFuture<Long> replayTail(MetadataImage image, long endOffset, Runnable diskFullListener) {
        return tail.replayTail(image, log, endOffset, diskFullListener);
    }

    private ReadablePartition createReadablePartition(Partition partition) {
        return partition.state().readOnly() && partition.state().leaderId() == brokerId
                ? new RemoteOnlyPartition(tiering, partition.remoteLog())
                : new TieredPartition(log, tiering, partition.remoteLog());
    }
}
