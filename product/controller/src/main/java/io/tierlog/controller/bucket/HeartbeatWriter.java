package io.tierlog.controller.bucket;

import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.BucketHeartbeat;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectstore.ObjectListings;
import io.tierlog.objectstore.ObjectStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the {@link BucketHeartbeat}. It lists the tail streams, because a broker that is cut off from the controllers reports
 * nothing and still writes. Nothing in the cluster waits for it. Owned by the loop of one leadership.
 */
final class HeartbeatWriter {
    private static final Logger LOG = LoggerFactory.getLogger(HeartbeatWriter.class);

    /** The first calls of a leadership are those for which new leaders of partitions wait. */
    private static final Duration START_DELAY = Duration.ofSeconds(1);

    private final Clock clock;
    private final EventLoop loop;
    private final ObjectStore store;
    private final BucketJobs.Host host;
    private final GenerationCheck generationCheck;
    private final SnapshotPublisher publisher;
    private final Map<Long, Long> endSequencesByStreamId = new HashMap<>();
    private BucketHeartbeat heartbeat = BucketHeartbeat.EMPTY;
    private boolean failing;

    HeartbeatWriter(
            Clock clock,
            EventLoop loop,
            ObjectStore store,
            BucketJobs.Host host,
            GenerationCheck generationCheck,
            SnapshotPublisher publisher) {
        this.clock = clock;
        this.loop = loop;
        this.store = store;
        this.host = host;
        this.generationCheck = generationCheck;
        this.publisher = publisher;
    }

    void start() {
        loop.schedule(START_DELAY, this::continueHeartbeat);
    }

    /** Keeps the samples of earlier leaderships, if they are readable. */
    private void continueHeartbeat() {
        loop.handleCompletion(
                new MetadataBucket(store)
                        .readHeartbeat(
                                host.getImage().clusterId(), host.getImage().generation()),
                previous -> {
                    heartbeat = previous;
                    startSample();
                },
                _ -> startSample());
    }

    /** The time is read first, so the confirmed image has every stream that was written before it. */
    private void startSample() {
        long wallClockMs = clock.getWallClockMillis();
        host.confirmLeadership(() -> generationCheck.checkGeneration(
                _ -> loop.handleCompletion(listStreams(), _ -> writeSample(wallClockMs), this::retrySample),
                this::retrySample));
    }

    private CompletableFuture<Void> listStreams() {
        MetadataImage image = host.getImage();
        endSequencesByStreamId.keySet().retainAll(image.tail().streams().keySet());
        return CompletableFuture.allOf(image.tail().streams().values().stream()
                .filter(stream -> !stream.hasSeal())
                .map(stream -> listStream(new TailKey(image.clusterId(), stream, getEndSequence(stream))))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> listStream(TailKey firstKey) {
        return Futures.completeOn(
                        loop,
                        ObjectListings.listKeysAfter(
                                store, firstKey.formatStreamPrefix(), firstKey.formatPreviousKey()))
                .thenAccept(keys -> keys.forEach(key ->
                        endSequencesByStreamId.merge(firstKey.streamId(), TailKey.parseSequence(key) + 1, Math::max)));
    }

    private long getEndSequence(TailStream stream) {
        return stream.hasSeal()
                ? stream.endSequence()
                : Math.max(stream.trimSequence(), endSequencesByStreamId.getOrDefault(stream.streamId(), 0L));
    }

    /** The image is read after the listings, so it has the trim of each key that they have missed. */
    private void writeSample(long wallClockMs) {
        MetadataImage image = host.getImage();
        List<BucketHeartbeat.StreamEnd> streams = image.tail().streams().values().stream()
                .filter(stream -> getEndSequence(stream) > stream.trimSequence())
                .map(stream -> new BucketHeartbeat.StreamEnd(stream.streamId(), getEndSequence(stream)))
                .toList();
        heartbeat = heartbeat.addSample(new BucketHeartbeat.Sample(
                wallClockMs, publisher.getUrgentIndex(), publisher.getSegmentIndex(), streams));
        loop.handleCompletion(
                store.putObject(
                        BucketHeartbeat.formatKey(image.clusterId(), image.generation()),
                        ByteBuffer.wrap(heartbeat.encodeObject(image.featureLevel()))),
                _ -> {
                    failing = false;
                    loop.schedule(BucketHeartbeat.INTERVAL, this::startSample);
                },
                this::retrySample);
    }

    private void retrySample(Throwable error) {
        if (!failing) {
            LOG.warn("Cannot write the heartbeat to the bucket; retrying: {}", error.toString());
        }
        failing = true;
        loop.schedule(BucketHeartbeat.INTERVAL, this::startSample);
    }
}
