package io.tierlog.tiering.tail;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Backoff;
import io.tierlog.common.Metrics;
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
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.tail.TailCollection.CollectedBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the committed batches of all partitions that one broker leads into one stream of objects: about one a second, and one after
 * the other while acknowledgements wait. The stream has at most one unconfirmed key, so it has no hole. It has an event loop of
 * its own; the public methods are thread-safe.
 */
public final class TailUploader {
    private static final Logger LOG = LoggerFactory.getLogger(TailUploader.class);

    /** Batches are collected more often than they are written, because the tail cache may hold less than a second of them. */
    private static final long COLLECTION_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    /** Every fourth collection is followed by a write. */
    private static final long WRITE_INTERVAL_NANOS = Duration.ofMillis(875).toNanos();

    /** Bounds the price of the requests on a fast store. */
    private static final long URGENT_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();

    private static final long STALL_NANOS = Duration.ofSeconds(5).toNanos();

    /** A write without a failed attempt is stalled only below 125 kB/s and half the measured rate. Failing its writers would make them send it all again. */
    private static final long STALL_NANOS_PER_BYTE = 8_000;

    private final NodeEnvironment environment;
    private final Clock clock;
    private final EventLoop loop;
    private final ObjectStore store;
    private final StoreHealth health;
    private final ControllerClient controller;
    private final TailResources resources;
    private final UploadRate rate;
    private final StreamSession session;
    private final ConditionalWriteCheck writeCheck;
    private final LongAdder objectCount;
    private final LongAdder objectBytes;
    private final List<ShardTail> shards = new CopyOnWriteArrayList<>();

    /** The blocks of the next object. */
    private Map<ShardTail, List<CollectedBlock>> pendingBlocks = new LinkedHashMap<>();

    private long pendingBytes;
    private boolean collecting;
    private boolean writing;
    private boolean collectionRequested;
    private boolean writeRequested;
    private boolean hasRemainder;
    private long lastCollectionNanos;
    private long lastUrgentCollectionNanos;
    private long lastWriteNanos;
    private @Nullable Timer timer;

    /** Since when the uploader has been waiting for a write or for a stream. */
    private volatile OptionalLong blockedSinceNanos = OptionalLong.empty();

    /** What the size of the current write adds to {@link #STALL_NANOS}, until an attempt fails. */
    private volatile long transferNanos;

    /** See {@link TailResources} for the sizes. */
    public TailUploader(
            int brokerId,
            NodeEnvironment environment,
            ObjectStore store,
            StoreHealth health,
            ControllerClient controller,
            BlockCodec codec,
            int blockBytes,
            long maxObjectBytes) {
        Threads threads = environment.threads();
        this.environment = environment;
        this.clock = environment.clock();
        this.loop = threads.createEventLoop("tail");
        this.store = store;
        this.health = health;
        this.controller = controller;
        this.resources = new TailResources(
                clock,
                environment.allocator(),
                codec,
                threads.createWorker(
                        "tail-encoder", Math.clamp(threads.getProcessorCount() / 4, 1, 4), Threads.Priority.BACKGROUND),
                threads.createWorker("tail-reader", 2, Threads.Priority.BACKGROUND),
                blockBytes,
                maxObjectBytes);
        this.rate = new UploadRate(maxObjectBytes);
        this.session = new StreamSession(brokerId, clock, loop, controller, this::evaluateState);
        this.writeCheck = new ConditionalWriteCheck(
                loop,
                store,
                health,
                () -> TailKey.formatProbeKey(session.getImage().clusterId()),
                () -> shards.forEach(shard -> shard.getLoop().execute(shard::notifyCursors)));
        this.lastWriteNanos = clock.getMonotonicNanos() - WRITE_INTERVAL_NANOS;
        this.lastCollectionNanos = lastWriteNanos;
        this.lastUrgentCollectionNanos = lastWriteNanos;
        Metrics metrics = environment.metrics();
        this.objectCount = metrics.createCounter("tail_objects_total", "Tail objects written.");
        this.objectBytes = metrics.createCounter("tail_object_bytes_total", "Bytes of the tail objects written.");
        metrics.registerGauge(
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
                    stream == null ? StreamEnd.NONE : new StreamEnd(stream.getStreamId(), stream.getNextSequence()));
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
        return writeCheck.isRequired() && isBlockedFor(STALL_NANOS);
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

    ConditionalWriteCheck getWriteCheck() {
        return writeCheck;
    }

    boolean isStalled() {
        return isBlockedFor(STALL_NANOS + transferNanos);
    }

    /** Returns whether the next object has not been stored within {@code durationNanos}. */
    boolean isBlockedFor(long durationNanos) {
        OptionalLong sinceNanos = blockedSinceNanos;
        return sinceNanos.isPresent() && clock.getMonotonicNanos() - sinceNanos.getAsLong() > durationNanos;
    }

    /** Reports that a shard has new records; {@code isUrgent} if an acknowledgement waits for them. */
    void requestCollection(boolean isUrgent) {
        loop.execute(() -> {
            collectionRequested |= isUrgent;
            evaluateState();
        });
    }

    private void evaluateState() {
        if (collecting) {
            return;
        }
        if (!writing && session.hasSuccessor()) {
            replaceStream();
        }
        StreamContents stream = session.findWritableStream();
        long nowNanos = clock.getMonotonicNanos();
        if (stream != null && !writing) {
            if (pendingBytes > 0 && (writeRequested || isFull() || nowNanos - lastWriteNanos >= WRITE_INTERVAL_NANOS)) {
                startWrite(stream);
            }
            writeRequested = false;
        }
        if (stream != null && !writing) {
            blockedSinceNanos = OptionalLong.empty();
        } else if (blockedSinceNanos.isEmpty()) {
            blockedSinceNanos = OptionalLong.of(nowNanos);
        }
        scheduleCollection(stream != null && !isFull(), nowNanos);
    }

    /** A collection without capacity only updates the recovery point. */
    private void scheduleCollection(boolean hasCapacity, long nowNanos) {
        if (timer != null) {
            timer.cancel();
        }
        if (pendingBytes == 0
                && shards.stream()
                        .allMatch(shard -> shard.getOldestCommitNanos().isEmpty())) {
            return;
        }
        long delayNanos = hasCapacity && hasRemainder ? 0 : lastCollectionNanos + COLLECTION_INTERVAL_NANOS - nowNanos;
        long urgentDelayNanos = hasCapacity && collectionRequested && !writing
                ? lastUrgentCollectionNanos + URGENT_INTERVAL_NANOS - nowNanos
                : Long.MAX_VALUE;
        if (Math.min(delayNanos, urgentDelayNanos) > 0) {
            timer = loop.schedule(Math.min(delayNanos, urgentDelayNanos), this::evaluateState);
            return;
        }
        boolean urgentOnly = delayNanos > 0;
        if (!urgentOnly) {
            lastCollectionNanos = nowNanos;
            hasRemainder = false;
        }
        if (urgentDelayNanos <= 0) {
            lastUrgentCollectionNanos = nowNanos;
            collectionRequested = false;
            writeRequested = true;
        }
        startCollection(
                hasCapacity ? Math.ceilDiv(rate.getObjectBytes() - pendingBytes, shards.size()) : 0, urgentOnly);
    }

    private void startCollection(long bytesPerShard, boolean urgentOnly) {
        collecting = true;
        Map<ShardTail, CompletableFuture<TailCollection.Result>> collections = new LinkedHashMap<>();
        shards.forEach(shard -> collections.put(
                shard, Futures.startOn(shard.getLoop(), () -> shard.collectBlocks(bytesPerShard, urgentOnly))));
        loop.handleCompletion(
                CompletableFuture.allOf(collections.values().toArray(CompletableFuture<?>[]::new)),
                _ -> {
                    collecting = false;
                    collections.forEach((shard, collection) -> addBlocks(shard, collection.resultNow()));
                    evaluateState();
                },
                environment.fatalErrorHandler());
    }

    private void addBlocks(ShardTail shard, TailCollection.Result result) {
        hasRemainder |= result.hasRemainder();
        // An acknowledgement may wait for the batches that did not fit.
        collectionRequested |= writeRequested && result.hasRemainder();
        for (CollectedBlock collected : result.blocks()) {
            pendingBlocks.computeIfAbsent(shard, _ -> new ArrayList<>()).add(collected);
            pendingBytes += collected.block().encoded().readableBytes();
        }
    }

    private boolean isFull() {
        return pendingBytes >= rate.getObjectBytes() * 3 / 4;
    }

    /** The new stream gets only what is collected from now on, and so nothing of a leadership that ended before its registration. */
    private void replaceStream() {
        listBlocks(takePendingBlocks()).forEach(block -> block.encoded().release());
        boolean isRetired = session.isRetired();
        session.adoptSuccessor();
        hasRemainder = true;
        shards.forEach(shard -> shard.getLoop().execute(() -> {
            shard.rewindCursors();
            if (isRetired) {
                shard.closeSegments();
            }
        }));
    }

    private void startWrite(StreamContents stream) {
        Map<ShardTail, List<CollectedBlock>> blocksByShard = takePendingBlocks();
        List<TailBlock> blocks = listBlocks(blocksByShard);
        TailKey key = new TailKey(session.getImage().clusterId(), stream.getStreamId(), stream.getNextSequence());
        List<TailExtent> extents = stream.addObject(blocks, session.getImage());
        ByteBuf content = TailObject.encodeObject(environment.allocator(), key, extents, blocks);
        blocks.forEach(block -> block.encoded().release());
        int sizeBytes = content.readableBytes();
        writing = true;
        transferNanos = Math.max(STALL_NANOS_PER_BYTE * sizeBytes, rate.computeTransferNanos(sizeBytes));
        lastWriteNanos = clock.getMonotonicNanos();
        Backoff backoff = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1), environment.random());
        loop.handleCompletion(
                new TailWrite(
                                clock,
                                loop,
                                store,
                                health,
                                rate,
                                backoff,
                                key.formatKey(),
                                content,
                                () -> transferNanos = 0)
                        .writeObject(),
                isStored -> {
                    writing = false;
                    if (isStored) {
                        blockedSinceNanos = OptionalLong.empty();
                        objectCount.increment();
                        objectBytes.add(sizeBytes);
                        stream.confirmObject(extents);
                        session.scheduleReport();
                        blocksByShard.forEach(
                                (shard, stored) -> shard.getLoop().execute(() -> shard.confirmBlocks(stored)));
                    } else {
                        LOG.info("The tail stream is sealed at key={}", key.formatKey());
                        session.leaveStream();
                    }
                    transferNanos = 0;
                    evaluateState();
                },
                environment.fatalErrorHandler());
    }

    private Map<ShardTail, List<CollectedBlock>> takePendingBlocks() {
        Map<ShardTail, List<CollectedBlock>> blocks = pendingBlocks;
        pendingBlocks = new LinkedHashMap<>();
        pendingBytes = 0;
        return blocks;
    }

    private static List<TailBlock> listBlocks(Map<ShardTail, List<CollectedBlock>> blocksByShard) {
        return blocksByShard.values().stream()
                .flatMap(List::stream)
                .map(CollectedBlock::block)
                .toList();
    }
}
