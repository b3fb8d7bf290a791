package io.tierlog.tiering.tail;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.StoreProbe;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.TailBlock;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectformat.TailPosition;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.schedule.UploadGate;
import io.tierlog.tiering.tail.PutWindow.Attempt;
import io.tierlog.tiering.tail.PutWindow.NextObject;
import io.tierlog.tiering.tail.StreamPipeline.StreamStatus;
import io.tierlog.tiering.tail.TailCollection.CollectedBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the committed batches of all partitions that one broker leads into one stream of objects, by executing the decisions of a
 * {@link StreamPipeline}. It has an event loop of its own; the public methods are thread-safe.
 */
public final class TailUploader {
    private static final Logger LOG = LoggerFactory.getLogger(TailUploader.class);

    /** After this long without progress, the broker reports that it blocks acknowledgements. */
    private static final long BLOCKED_NANOS = Duration.ofSeconds(5).toNanos();

    private final NodeEnvironment environment;
    private final Clock clock;
    private final EventLoop loop;
    private final ObjectStore store;
    private final StoreHealth health;
    private final ControllerClient controller;
    private final TailResources resources;
    private final StreamPipeline pipeline;
    private final StreamSession session;
    private final ConditionalWriteCheck writeCheck;
    private final TailMetrics metrics;
    private final UploadGate gate;
    private final ShardBudgets shardBudgets;
    private final List<ShardTail> shards = new CopyOnWriteArrayList<>();

    /** The blocks of the next object. */
    private Map<ShardTail, List<CollectedBlock>> pendingBlocks = new LinkedHashMap<>();

    /** The unconfirmed keys, in order. */
    private final List<TailWrite> writes = new ArrayList<>();

    private @Nullable Timer timer;
    private long timerNanos = Long.MAX_VALUE;

    /** When the first request since the last urgent collection arrived. */
    private OptionalLong requestNanos = OptionalLong.empty();

    /** The {@link #requestNanos} of the pending blocks. */
    private OptionalLong pendingRequestNanos = OptionalLong.empty();

    private volatile OptionalLong blockedSinceNanos = OptionalLong.empty();
    private volatile long stallNanos;

    /** See {@link TailResources} for the sizes. */
    public TailUploader(
            int brokerId,
            NodeEnvironment environment,
            ObjectStore store,
            StoreHealth health,
            ControllerClient controller,
            UploadGate gate,
            BlockCodec codec,
            int blockBytes,
            long maxObjectBytes,
            int maxPutsPerSecond) {
        Threads threads = environment.threads();
        this.environment = environment;
        this.clock = environment.clock();
        this.loop = threads.createEventLoop("tail");
        this.store = store;
        this.health = health;
        this.controller = controller;
        int encoderCount = Math.clamp(threads.getProcessorCount() / 4, 1, 4);
        this.resources = new TailResources(
                clock,
                environment.allocator(),
                codec,
                threads.createWorker("tail-encoder", encoderCount, Threads.Priority.BACKGROUND),
                threads.createWorker("tail-urgent", encoderCount, Threads.Priority.LIVE_COMPUTATION),
                threads.createWorker("tail-reader", 2, Threads.Priority.BACKGROUND),
                blockBytes,
                maxObjectBytes);
        this.gate = gate;
        this.shardBudgets = new ShardBudgets(blockBytes);
        this.pipeline = new StreamPipeline(maxObjectBytes, maxPutsPerSecond, gate.getScheduler(), environment.random());
        this.session = new StreamSession(brokerId, clock, loop, controller, this::executeActions);
        this.writeCheck = new ConditionalWriteCheck(
                loop,
                store,
                health,
                () -> TailKey.formatProbeKey(session.getImage().clusterId()),
                () -> shards.forEach(shard -> shard.getLoop().execute(shard::notifyCursors)));
        this.metrics = TailMetrics.createMetrics(environment.metrics());
        environment
                .metrics()
                .registerGauge(
                        "recovery_point_seconds",
                        "Age of the oldest record that this broker has committed as a leader and that is not in the bucket.",
                        () -> computeRecoveryPointMs() / 1000.0);
    }

    /** Returns the part of the shard that runs on {@code shardLoop}. Called before the first image. */
    public ShardTail createShardTail(EventLoop shardLoop) {
        ShardTail shard = new ShardTail(shardLoop, this, resources, controller);
        shards.add(shard);
        return shard;
    }

    public void updateImage(MetadataImage image, long brokerEpoch) {
        loop.execute(() -> session.updateImage(image, brokerEpoch));
    }

    /** Returns the objects that the store has confirmed in this broker's current stream. */
    public CompletableFuture<StreamEnd> getStreamEnd() {
        return Futures.startOn(loop, () -> {
            StreamContents stream = session.findWritableStream();
            return CompletableFuture.completedFuture(
                    stream == null
                            ? StreamEnd.NONE
                            : new StreamEnd(stream.getStreamId(), stream.getConfirmedSequence()));
        });
    }

    /** Returns the age of the oldest committed record of this broker's leaders that is not in the bucket, or 0. */
    public long computeRecoveryPointMs() {
        long nowNanos = clock.getMonotonicNanos();
        return shards.stream()
                .flatMapToLong(shard -> shard.getOldestCommitNanos().stream())
                .map(commitNanos -> Math.max(1, (nowNanos - commitNanos) / 1_000_000))
                .max()
                .orElse(0);
    }

    /** Returns whether acknowledgements rely on the stream, and it makes no progress. */
    public boolean blocksAcknowledgements() {
        return writeCheck.isRequired() && isBlockedFor(BLOCKED_NANOS);
    }

    /** Returns whether the store has overwritten an object with a conditional PUT, so that nothing is acknowledged. */
    public boolean hasFoundIgnoredCondition() {
        return writeCheck.hasFailed();
    }

    /** Sends the PUT of a {@link StoreProbe}. Called after the first image. */
    public CompletableFuture<?> writeProbe() {
        return Futures.startOn(
                loop,
                () -> writeCheck.writeProbe(
                        TailKey.formatProbeKey(session.getImage().clusterId())));
    }

    boolean hasControllerSession() {
        return controller.isConnected();
    }

    UploadGate getGate() {
        return gate;
    }

    ConditionalWriteCheck getWriteCheck() {
        return writeCheck;
    }

    boolean isStalled() {
        return isBlockedFor(stallNanos);
    }

    /** Returns whether no key has been confirmed within {@code durationNanos}. */
    boolean isBlockedFor(long durationNanos) {
        OptionalLong sinceNanos = blockedSinceNanos;
        return sinceNanos.isPresent() && getElapsedNanos() - sinceNanos.getAsLong() > durationNanos;
    }

    /** Reports that a shard has new records; {@code isUrgent} if an acknowledgement waits for them. */
    void requestCollection(boolean isUrgent) {
        loop.execute(() -> {
            if (isUrgent) {
                requestNanos = OptionalLong.of(requestNanos.orElse(getElapsedNanos()));
                pipeline.onUploadRequested();
            }
            executeActions();
        });
    }

    private long getElapsedNanos() {
        return gate.getElapsedNanos();
    }

    private void executeActions() {
        while (true) {
            StreamContents stream = session.findWritableStream();
            StreamStatus status = stream == null ? StreamStatus.ABSENT : StreamStatus.WRITABLE;
            switch (pipeline.decideAction(
                    session.hasSuccessor() ? StreamStatus.SUPERSEDED : status,
                    hasUnstoredCommits(),
                    getElapsedNanos())) {
                case StreamPipeline.CollectBlocks collection -> startCollection(collection);
                case StreamPipeline.EncodeObject(NextObject object) ->
                    startWrite(Objects.requireNonNull(stream), object);
                case StreamPipeline.RepeatPut(Attempt attempt) -> sendPut(attempt);
                case StreamPipeline.ConfirmKey _ -> confirmWrite(writes.removeFirst());
                case StreamPipeline.ReplaceStream _ -> replaceStream();
                case StreamPipeline.Wait(long untilNanos) -> {
                    stallNanos = pipeline.computeStallNanos();
                    blockedSinceNanos = pipeline.getBlockedSinceNanos();
                    scheduleTimer(untilNanos);
                    return;
                }
            }
        }
    }

    private boolean hasUnstoredCommits() {
        for (ShardTail shard : shards) {
            if (shard.getOldestCommitNanos().isPresent()) {
                return true;
            }
        }
        return false;
    }

    private void scheduleTimer(long untilNanos) {
        if (untilNanos == timerNanos) {
            return;
        }
        if (timer != null) {
            timer.cancel();
        }
        timerNanos = untilNanos;
        timer = untilNanos == Long.MAX_VALUE
                ? null
                : loop.schedule(Math.max(0, untilNanos - getElapsedNanos()), () -> {
                    timerNanos = Long.MAX_VALUE;
                    executeActions();
                });
    }

    private void startCollection(StreamPipeline.CollectBlocks action) {
        long startNanos = getElapsedNanos();
        OptionalLong servedRequestNanos = action.isUrgent() ? requestNanos : OptionalLong.empty();
        requestNanos = action.isUrgent() ? OptionalLong.empty() : requestNanos;
        long[] maxBytes = shardBudgets.divideBytes(action.maxBytes(), action.bypassBytes() > 0, shards.size());
        long bypassBytes = ShardBudgets.divideBypassBytes(action.bypassBytes(), shards.size());
        Map<ShardTail, CompletableFuture<TailCollection.Result>> collections = new LinkedHashMap<>();
        for (ShardTail shard : shards) {
            long shardBytes = Math.min(maxBytes[collections.size()], action.maxShardBytes());
            collections.put(
                    shard,
                    Futures.startOn(
                            shard.getLoop(),
                            () -> action.isUrgent() && bypassBytes == 0
                                    ? shard.collectAwaitedBlocks(shardBytes, !action.isPeriodic())
                                    : shard.collectBlocks(shardBytes, bypassBytes, !action.isPeriodic())));
        }
        loop.handleCompletion(
                CompletableFuture.allOf(collections.values().toArray(CompletableFuture<?>[]::new)),
                _ -> {
                    addBlocks(collections);
                    if (servedRequestNanos.isPresent() && pendingRequestNanos.isEmpty() && !pendingBlocks.isEmpty()) {
                        pendingRequestNanos = servedRequestNanos;
                        metrics.slotWait().recordDuration(startNanos - servedRequestNanos.getAsLong());
                        metrics.collection().recordDuration(getElapsedNanos() - startNanos);
                    }
                    executeActions();
                },
                environment.fatalErrorHandler());
    }

    private void addBlocks(Map<ShardTail, CompletableFuture<TailCollection.Result>> collections) {
        long batchBytes = 0;
        long blockBytes = 0;
        int shardIndex = 0;
        boolean hasRemainder = false;
        for (var collection : collections.entrySet()) {
            TailCollection.Result result = collection.getValue().resultNow();
            hasRemainder |= result.hasRemainder();
            batchBytes += result.sumBatchBytes();
            shardBudgets.recordRemainder(shardIndex++, result.hasRemainder());
            if (result.isDelayed()) {
                pipeline.onCollectionDelayed(getElapsedNanos());
            }
            for (CollectedBlock collected : result.blocks()) {
                pendingBlocks
                        .computeIfAbsent(collection.getKey(), _ -> new ArrayList<>())
                        .add(collected);

                blockBytes += collected.block().encoded().readableBytes();
            }
        }
        pipeline.onCollected(batchBytes, blockBytes, hasRemainder);
    }

    /** The new stream gets only what is collected from now on, and so nothing of a leadership that ended before its registration. */
    private void replaceStream() {
        listBlocks(takePendingBlocks()).forEach(block -> block.encoded().release());
        boolean isRetired = session.isRetired();
        session.adoptSuccessor();
        shards.forEach(shard -> shard.getLoop().execute(() -> {
            shard.rewindCursors();
            if (isRetired) {
                shard.closeSegments();
            }
        }));
    }

    private void startWrite(StreamContents stream, NextObject object) {
        TailPosition position = object.position();
        OptionalLong servedRequestNanos = pendingRequestNanos;
        Map<ShardTail, List<CollectedBlock>> blocksByShard = takePendingBlocks();
        List<TailBlock> newBlocks = listBlocks(blocksByShard);
        List<TailExtent> extents = stream.addObject(newBlocks, session.getImage());
        List<TailBlock> blocks = new ArrayList<>();
        writes.subList((int) (position.firstSequence() - position.confirmedSequence()), writes.size())
                .forEach(write -> blocks.addAll(write.repeatableBlocks()));
        blocks.forEach(block -> metrics.repeatedBytes().add(block.encoded().readableBytes()));
        blocks.addAll(newBlocks);
        IndexPlanner.Index index = stream.getIndexPlanner().planIndex(position, newBlocks, extents);
        ByteBuf content = TailObject.encodeObject(
                environment.allocator(), stream.getStreamId(), position, index.extents(), index.bases(), blocks);
        if (!object.isRepeatable()) {
            newBlocks.forEach(block -> block.encoded().release());
        }
        long nowNanos = getElapsedNanos();
        servedRequestNanos.ifPresent(nanos -> metrics.putWait().recordDuration(nowNanos - nanos));
        writes.add(new TailWrite(
                stream,
                stream.formatKey(position.sequence()),
                content,
                blocksByShard,
                object.isRepeatable() ? newBlocks : List.of(),
                extents,
                index.bases() == null,
                nowNanos));
        sendPut(pipeline.onEncoded(object, content.readableBytes(), nowNanos));
    }

    private void sendPut(Attempt attempt) {
        TailWrite write = writes.get((int)
                (attempt.write().getSequence() - writes.getFirst().stream().getConfirmedSequence()));
        String key = write.key();
        ByteBuf content = write.content().retain();
        if (attempt.isHedge()) {
            metrics.hedgeCount().increment();
            metrics.repeatedBytes().add(content.readableBytes());
        }
        loop.handleCompletion(
                health.sendWrite(key, () -> store.putObjectIfAbsent(key, content.nioBuffer()))
                        .whenComplete((_, _) -> content.release()),
                isWritten -> {
                    if (isWritten && write.isBase()) {
                        write.stream()
                                .getIndexPlanner()
                                .addStoredBase(attempt.write().getSequence());
                    }
                    // The outcome of a key that has left the window confirms nothing.
                    if (isWritten || !attempt.write().isInWindow()) {
                        finishAttempt(attempt, key, true);
                    } else {
                        loop.handleCompletion(
                                checkEarlierAttempt(key),
                                isStored -> finishAttempt(attempt, key, isStored),
                                _ -> failAttempt(attempt));
                    }
                },
                _ -> failAttempt(attempt));
    }

    /** Returns whether the taken {@code key} has the object. Only this process writes anything but a seal under it. */
    private CompletableFuture<Boolean> checkEarlierAttempt(String key) {
        return health.sendRead(key, () -> store.findObjectSize(key)).thenApply(size -> size.orElse(0) > 0);
    }

    private void finishAttempt(Attempt attempt, String key, boolean isStored) {
        if (isStored) {
            pipeline.onStored(attempt, getElapsedNanos());
        } else if (pipeline.onSealed(attempt)) {
            LOG.info("The tail stream is sealed at key={}", key);
            writes.forEach(TailWrite::releaseBuffers);
            writes.clear();
            session.leaveStream();
        }
        executeActions();
    }

    private void failAttempt(Attempt attempt) {
        pipeline.onFailed(attempt, getElapsedNanos());
        executeActions();
    }

    private void confirmWrite(TailWrite write) {
        write.blocksByShard().forEach((shard, blocks) -> shard.getLoop().execute(() -> shard.confirmBlocks(blocks)));
        metrics.objectCount().increment();
        metrics.objectBytes().add(write.content().readableBytes());
        metrics.put().recordDuration(getElapsedNanos() - write.startNanos());
        write.releaseBuffers();
        write.stream().confirmObject(write.extents());
        session.scheduleReport();
    }

    private Map<ShardTail, List<CollectedBlock>> takePendingBlocks() {
        Map<ShardTail, List<CollectedBlock>> blocks = pendingBlocks;
        pendingBlocks = new LinkedHashMap<>();
        pendingRequestNanos = OptionalLong.empty();
        return blocks;
    }

    private static List<TailBlock> listBlocks(Map<ShardTail, List<CollectedBlock>> blocksByShard) {
        return blocksByShard.values().stream()
                .flatMap(List::stream)
                .map(CollectedBlock::block)
                .toList();
    }
}
