package io.tierlog.tiering.scrub;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Clock;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.SegmentReader;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.read.ColdReads;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Selects what to check next in one replica. Every replica checks its local segments; the leader also checks the objects.
 * Owned by the shard's event loop. Its methods are {@link ScrubLoop.Check}s. The positions are not durable, so a pass
 * over the objects starts at a random offset: restarts then still spread the checks over the whole history.
 */
public final class ReplicaScrubber {
    private final ScrubConfig config;
    private final Clock clock;
    private final RandomGenerator random;
    private final StoreHealth health;
    private final ColdReads coldReads;
    private final ReadPacer localPacer;
    private final TieringInputs replica;
    private final ObjectCheck newObjectCheck;
    private final ObjectCheck oldObjectCheck;
    private final Deque<OffsetRange> uncheckedRemoteRanges = new ArrayDeque<>();
    private final Map<String, Long> recheckNanosByKey = new HashMap<>();
    private long nextDamagedOffset;
    private long nextDamagePassNanos;
    private long nextNewOffset;
    private long nextNewCheckTimeMs;
    private long nextRemotePassNanos;
    private long nextLocalPassNanos;
    private long nextLocalOffset;
    private long localPassEndOffset;

    ReplicaScrubber(
            TieringInputs replica,
            ScrubConfig config,
            Clock clock,
            RandomGenerator random,
            StoreHealth health,
            ColdReads coldReads,
            ReadPacer localPacer,
            ObjectCheck newObjectCheck,
            ObjectCheck oldObjectCheck) {
        this.replica = replica;
        this.config = config;
        this.clock = clock;
        this.random = random;
        this.health = health;
        this.coldReads = coldReads;
        this.localPacer = localPacer;
        this.newObjectCheck = newObjectCheck;
        this.oldObjectCheck = oldObjectCheck;
        this.nextRemotePassNanos = computeDeadlineNanos(config.getCheckDelay());
        this.nextLocalPassNanos = nextRemotePassNanos;
        this.nextDamagePassNanos = clock.getMonotonicNanos();
    }

    /** Checks an object that any reader has found damaged. That repairs it, withdraws the report, or keeps it current. */
    @Nullable
    CompletableFuture<?> recheckDamage() {
        List<String> damagedKeys = health.getDamagedObjects();
        recheckNanosByKey.keySet().retainAll(damagedKeys);
        for (String key : damagedKeys) {
            ObjectKeys.ParsedKey parsedKey = ObjectKeys.parseKey(key);
            Long recheckNanos = recheckNanosByKey.get(key);
            if (parsedKey == null || !parsedKey.partitionId().equals(replica.getPartitionId())) {
                continue;
            }
            if (isDiscarded(parsedKey.upload())) {
                health.withdrawDamage(key);
            } else if (recheckNanos == null || hasPassed(recheckNanos)) {
                recheckNanosByKey.put(key, computeDeadlineNanos(config.getCheckDelay()));
                long offset = Math.max(
                        parsedKey.upload().startOffset(), replica.getRemoteLog().getRetainedStartOffset());
                return newObjectCheck
                        .confirmKey(key, offset)
                        .thenCompose(_ -> newObjectCheck.checkObject(offset, Long.MAX_VALUE));
            }
        }
        return replica.isEpochMarkerCommitted() ? recheckRecordedDamage() : null;
    }

    private boolean isDiscarded(OpenUpload object) {
        return object.kind() != OpenUpload.Kind.MANIFEST_PAGE
                && replica.getRemoteLog().skipGaps(object.startOffset()) > object.startOffset();
    }

    /** Checks the next object of {@link RemoteLog#damagedRanges}, which another process may have found. */
    private @Nullable CompletableFuture<?> recheckRecordedDamage() {
        RemoteLog remoteLog = replica.getRemoteLog();
        if (remoteLog.damagedRanges().isEmpty() || !hasPassed(nextDamagePassNanos)) {
            return null;
        }
        for (OffsetRange range : remoteLog.damagedRanges()) {
            long offset =
                    Math.max(range.startOffset(), Math.max(nextDamagedOffset, remoteLog.getRetainedStartOffset()));
            if (offset < Math.min(range.endOffset(), remoteLog.endOffset())) {
                return newObjectCheck
                        .checkObject(offset, Long.MAX_VALUE)
                        .thenAccept(progress -> nextDamagedOffset = progress.nextOffset());
            }
        }
        nextDamagedOffset = 0;
        nextDamagePassNanos = computeDeadlineNanos(config.getCheckDelay());
        return null;
    }

    /** Checks each object that still has a local copy once, oldest first. Eviction does not wait for it. */
    @Nullable
    CompletableFuture<?> checkNewObject() {
        RemoteLog remoteLog = replica.getRemoteLog();
        long offset = Math.max(
                nextNewOffset, Math.max(replica.getLog().getStartOffset(), remoteLog.getRetainedStartOffset()));
        long clusterTimeMs = replica.getImage().clusterTimeMs();
        if (!replica.isEpochMarkerCommitted()
                || offset >= remoteLog.endOffset()
                || clusterTimeMs < nextNewCheckTimeMs) {
            return null;
        }
        long delayMs = config.getCheckDelay().toMillis();
        return newObjectCheck.checkObject(offset, clusterTimeMs - delayMs).thenAccept(progress -> {
            nextNewOffset = progress.nextOffset();
            nextNewCheckTimeMs = progress.deferredCommitTimeMs().orElse(-delayMs) + delayMs;
        });
    }

    @Nullable
    CompletableFuture<?> checkOldObject() {
        if (!replica.isEpochMarkerCommitted()) {
            return null;
        }
        if (uncheckedRemoteRanges.isEmpty() && hasPassed(nextRemotePassNanos)) {
            startRemotePass();
        }
        OffsetRange range = uncheckedRemoteRanges.peekFirst();
        if (range == null) {
            return null;
        }
        long offset = Math.max(range.startOffset(), replica.getRemoteLog().getRetainedStartOffset());
        return oldObjectCheck.checkObject(offset, Long.MAX_VALUE).thenAccept(progress -> {
            uncheckedRemoteRanges.removeFirst();
            if (progress.nextOffset() > offset && progress.nextOffset() < range.endOffset()) {
                uncheckedRemoteRanges.addFirst(new OffsetRange(progress.nextOffset(), range.endOffset()));
            }
        });
    }

    /** Reads one closed segment. The reader reports damage to the log, whose listener has the file repaired or evicted. */
    @Nullable
    CompletableFuture<?> checkLocalSegment() {
        LocalLog log = replica.getLog();
        if (nextLocalOffset >= localPassEndOffset && hasPassed(nextLocalPassNanos)) {
            nextLocalPassNanos = computeDeadlineNanos(config.getLocalInterval());
            nextLocalOffset = 0;
            localPassEndOffset = log.getHighWatermark();
        }
        nextLocalOffset = Math.max(nextLocalOffset, log.getStartOffset());
        LocalSegment segment = nextLocalOffset < localPassEndOffset ? log.findSegment(nextLocalOffset) : null;
        if (segment == null || !segment.isClosed()) {
            localPassEndOffset = 0;
            return null;
        }
        OffsetRange offsets = new OffsetRange(segment.getStartOffset(), segment.getEndOffset());
        int readBytes = (int) Math.min(segment.getSizeBytes(), coldReads.getMaxReadBytes());
        nextLocalOffset = offsets.endOffset();
        return log.openSegment(segment, offsets.endOffset())
                .thenCompose(reader -> readLocalBatches(reader, offsets, readBytes))
                // The segment is damaged, or has been deleted or truncated meanwhile.
                .exceptionally(_ -> null);
    }

    private CompletableFuture<Void> readLocalBatches(SegmentReader reader, OffsetRange offsets, int maxBytes) {
        Callable<Long> read = () -> {
            ByteBuf batches = reader.readBatches(offsets.startOffset(), offsets.endOffset(), maxBytes);
            long endOffset = offsets.startOffset();
            for (int index = batches.readerIndex();
                    index < batches.writerIndex();
                    index += RecordBatches.getSizeBytes(batches, index)) {
                endOffset = RecordBatches.getEndOffset(batches, index);
            }
            batches.release();
            return endOffset;
        };
        return localPacer
                .startRead(replica.getEventLoop(), maxBytes, () -> coldReads.runLocalTask(Scrubber.CLIENT_KEY, read))
                .thenCompose(nextOffset -> nextOffset < offsets.endOffset()
                        ? readLocalBatches(reader, new OffsetRange(nextOffset, offsets.endOffset()), maxBytes)
                        : CompletableFuture.completedFuture(null));
    }

    private void startRemotePass() {
        RemoteLog remoteLog = replica.getRemoteLog();
        if (remoteLog.getRetainedStartOffset() < remoteLog.endOffset()) {
            nextRemotePassNanos = computeDeadlineNanos(config.interval());
            long firstOffset = random.nextLong(remoteLog.getRetainedStartOffset(), remoteLog.endOffset());
            uncheckedRemoteRanges.add(new OffsetRange(firstOffset, remoteLog.endOffset()));
            if (remoteLog.getRetainedStartOffset() < firstOffset) {
                uncheckedRemoteRanges.add(new OffsetRange(remoteLog.getRetainedStartOffset(), firstOffset));
            }
        } else {
            nextRemotePassNanos = computeDeadlineNanos(config.getLocalInterval());
        }
    }

    private long computeDeadlineNanos(Duration delay) {
        return clock.getMonotonicNanos() + delay.toNanos();
    }

    private boolean hasPassed(long deadlineNanos) {
        return clock.getMonotonicNanos() - deadlineNanos >= 0;
    }
}
