package io.tierlog.coordinator;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Worker;
import io.tierlog.coordinator.classic.ClassicGroup;
import io.tierlog.coordinator.consumer.ConsumerGroup;
import io.tierlog.coordinator.log.GroupCheckpointer;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.log.LeadershipConfirmer;
import io.tierlog.coordinator.log.LogChannel;
import io.tierlog.coordinator.log.LogLoader;
import io.tierlog.coordinator.log.LogWriter;
import io.tierlog.coordinator.log.OffsetsLog;
import io.tierlog.coordinator.log.StateLog;
import io.tierlog.coordinator.membership.Deadline;
import io.tierlog.coordinator.membership.Deadlines;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.coordinator.membership.MemberIds;
import io.tierlog.coordinator.membership.StateBudget;
import io.tierlog.coordinator.participant.TransactionParticipant;
import io.tierlog.coordinator.state.CommitConnections;
import io.tierlog.coordinator.state.CommitUploads;
import io.tierlog.coordinator.state.GroupTable;
import io.tierlog.coordinator.state.OffsetRequests;
import io.tierlog.coordinator.state.StagedOffsets;
import io.tierlog.coordinator.transaction.TransactionCoordinator;
import io.tierlog.coordinator.transaction.TransactionMetrics;
import io.tierlog.coordinator.transaction.TransactionTable;
import io.tierlog.metadata.MetadataImage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one partition from one load until the first failure. The state in memory runs ahead of the log, so no
 * response, not even a refusal, leaves before everything that it may reflect is committed. Owned by the shard.
 */
final class LoadedPartition {
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMinutes(1);

    /** The {@link CommitConnections} of 16 partitions take at most an eighth of the broker's budget. */
    private static final int COMMIT_CONNECTIONS_BUDGET_DIVISOR = 128;

    private final CoordinatorConfig config;
    private final Clock clock;
    private final CoordinatorMetrics metrics;
    private final EventLoop loop;
    private final LogChannel channel;
    private final LogWriter writer;
    private final LeadershipConfirmer confirmer;
    private final Deadlines deadlines;
    private final StateBudget budget;
    private final LoadedGroups groups;
    private final GroupTable table;
    private final StagedOffsets stagedOffsets;
    private final CommitConnections commitConnections;
    private final CommitUploads commitUploads;
    private final Deadline maintenance;
    private final Map<Long, CompletableFuture<?>> pendingResponses = new LinkedHashMap<>();
    private long nextRequestId;
    private long loadedCheckpointOffset;

    /** Null until the load has completed. */
    private @Nullable GroupCheckpointer checkpointer;

    LoadedPartition(
            NodeEnvironment environment,
            CoordinatorConfig config,
            CoordinatorHost shard,
            OffsetsLog.Leadership leadership,
            StateBudget brokerBudget,
            Worker patternWorker,
            Worker encoder,
            CoordinatorMetrics metrics,
            TransactionMetrics transactionMetrics,
            Consumer<Throwable> failureHandler) {
        this.config = config;
        this.clock = environment.clock();
        this.metrics = metrics;
        this.loop = shard.getEventLoop();
        this.channel = new LogChannel(shard, leadership, loop, shard::getImage, failureHandler);
        this.writer = new LogWriter(channel, encoder, clock, config.maxFragmentBytes(), this::onEntryCommitted);
        this.confirmer = new LeadershipConfirmer(channel);
        this.deadlines = new Deadlines(loop, clock);
        GroupConfig groupConfig = config.groups();
        this.budget = brokerBudget.createChild(groupConfig.maxStateBytes());
        metrics.addBudget(budget);
        MemberIds memberIds = new MemberIds(environment::generateId);
        Supplier<MetadataImage> imageSupplier = shard::getImage;
        LongSupplier timeSupplier = shard::estimateClusterTimeMs;
        Consumer<GroupRecord> recordWriter = writer::writeRecord;
        this.table = new GroupTable(
                groupConfig,
                budget,
                imageSupplier,
                recordWriter,
                groupId -> new ClassicGroup(
                        groupConfig, budget, deadlines, memberIds, timeSupplier, recordWriter, groupId),
                groupId -> new ConsumerGroup(
                        groupConfig,
                        budget,
                        clock,
                        deadlines,
                        patternWorker,
                        memberIds,
                        imageSupplier,
                        timeSupplier,
                        recordWriter,
                        groupId));
        StateLog log = new StateLog(channel, writer, confirmer);
        TransactionTable transactionalIds = new TransactionTable(log, budget, clock);
        this.stagedOffsets =
                new StagedOffsets(table, log, budget, imageSupplier, timeSupplier, this::getTransactionNumber);
        this.commitConnections =
                new CommitConnections(clock, budget, config.maxBrokerStateBytes() / COMMIT_CONNECTIONS_BUDGET_DIVISOR);
        this.commitUploads = new CommitUploads(clock, budget);
        this.groups = new LoadedGroups(
                table,
                new OffsetRequests(
                        table,
                        stagedOffsets,
                        commitConnections,
                        commitUploads,
                        groupConfig,
                        budget,
                        imageSupplier,
                        timeSupplier,
                        recordWriter),
                transactionalIds,
                new TransactionCoordinator(
                        environment,
                        config.transactions(),
                        shard,
                        log,
                        transactionalIds,
                        deadlines,
                        transactionMetrics),
                new TransactionParticipant(leadership.partitionId(), loop, stagedOffsets, imageSupplier, shard),
                log);
        this.maintenance = deadlines.createDeadline(this::runMaintenance);
    }

    /**
     * Loads the groups and then runs {@code onLoaded}.
     *
     * @param followsUnknownAppend whether an append of this leader epoch may still be above the high watermark
     */
    void loadGroups(boolean followsUnknownAppend, Runnable onLoaded) {
        LogLoader loader = new LogLoader(channel, this::replayRecord, (loadedBytes, endsWithLoss) -> {
            checkpointer = new GroupCheckpointer(
                    channel, writer, clock, config.checkpoints(), this::listStateWriters, loadedBytes);
            checkpointer.resumeCheckpoint(loadedCheckpointOffset);
            table.resumeGroups(endsWithLoss);
            groups.transactions().resumeTransactions();
            groups.participant().resumeTransactions();
            maintenance.setTimeout(MAINTENANCE_INTERVAL.toMillis());
            onLoaded.run();
        });
        if (followsUnknownAppend) {
            writer.commitEarlierAppends(loader::startLoading);
        } else {
            loader.startLoading();
        }
    }

    boolean isLoaded() {
        return checkpointer != null;
    }

    boolean hasUncommittedRecords() {
        return writer.hasUncommittedRecords();
    }

    <T> void executeRequest(GroupOperation<T> operation, CompletableFuture<T> response) {
        if (pendingResponses.size() >= config.maxPendingRequestCount()) {
            response.completeExceptionally(new RequestException(
                    Errors.COORDINATOR_LOAD_IN_PROGRESS,
                    "The coordinator has pendingRequestCount=%d".formatted(pendingResponses.size())));
            return;
        }
        metrics.recordRequest();
        long requestId = nextRequestId++;
        pendingResponses.put(requestId, response);
        channel.runTask(() -> {
            CompletableFuture<T> result = operation.applyTo(groups);
            Runnable respond = () -> writer.awaitCommit(() -> {
                pendingResponses.remove(requestId);
                if (result.isCompletedExceptionally()) {
                    response.completeExceptionally(result.exceptionNow());
                } else {
                    response.complete(result.resultNow());
                }
            });
            if (operation.needsConfirmation()) {
                confirmer.awaitConfirmation(respond);
            } else if (result.isDone()) {
                respond.run();
            } else {
                // A separate task, because the event that completes the result may write further records.
                loop.handleCompletion(result, _ -> channel.runTask(respond), _ -> channel.runTask(respond));
            }
        });
    }

    void onImageChanged() {
        if (checkpointer != null) {
            checkpointer.deleteObsoleteRecords();
        }
    }

    /** Discards the state, and fails every pending request with {@code refusal}. */
    void close(RequestException refusal) {
        channel.close();
        deadlines.cancelAll();
        groups.participant().close(refusal);
        budget.releaseAllBytes();
        metrics.removeBudget(budget);
        List<CompletableFuture<?>> responses = List.copyOf(pendingResponses.values());
        pendingResponses.clear();
        responses.forEach(response -> response.completeExceptionally(refusal));
    }

    private void replayRecord(GroupRecord record) {
        switch (record) {
            case GroupRecord.GroupChange change -> table.replayRecord(change);
            case GroupRecord.TransactionRecord change ->
                groups.transactionalIds().replayRecord(change);
            case GroupRecord.StagingRecord change -> stagedOffsets.applyRecord(change);
            case GroupRecord.CheckpointCompleted(long startOffset) -> loadedCheckpointOffset = startOffset;
        }
    }

    private List<IntSupplier> listStateWriters() {
        return Stream.of(
                        table.listStateWriters(),
                        groups.transactionalIds().listStateWriters(),
                        stagedOffsets.listStateWriters())
                .flatMap(List::stream)
                .toList();
    }

    private long getTransactionNumber(long producerId) {
        return groups.participant().getNumber(producerId);
    }

    private void onEntryCommitted() {
        if (checkpointer != null) {
            checkpointer.onEntryCommitted();
        }
    }

    private void runMaintenance() {
        maintenance.setTimeout(MAINTENANCE_INTERVAL.toMillis());
        table.removeOffsetsOfDeletedTopics();
        table.deleteExpiredGroups();
        commitConnections.removeExpiredEntries();
        commitUploads.removeExpiredFailures();
        groups.transactions().expireIds();
        onImageChanged();
    }
}
