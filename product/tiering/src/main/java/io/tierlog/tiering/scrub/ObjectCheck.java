package io.tierlog.tiering.scrub;

import io.netty.buffer.ByteBufUtil;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.ManifestPages;
import io.tierlog.objectformat.ObjectReader;
import io.tierlog.objectformat.SegmentCheck;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.read.ColdReads;
import io.tierlog.tiering.upload.ObjectRepair;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks and repairs the objects of one replica, at the rate of one pacer. Owned by the shard's event loop, on which its
 * futures complete. Its reads bypass the chunk cache, and report damage to {@link StoreHealth} like those of a consumer.
 */
final class ObjectCheck {
    private static final Logger LOG = LoggerFactory.getLogger(ObjectCheck.class);

    /** One response proves no damage. */
    private static final int MAX_READ_ATTEMPTS = 3;

    /** Where a pass continues; {@code deferredCommitTimeMs} is that of an object which was too new to be checked. */
    record Progress(long nextOffset, OptionalLong deferredCommitTimeMs) {
        Progress(long nextOffset) {
            this(nextOffset, OptionalLong.empty());
        }
    }

    private final StoreHealth health;
    private final ColdReads coldReads;
    private final ObjectRepair objectRepair;
    private final BlockCodec codec;
    private final RetryPolicy retryPolicy;
    private final int chunkBytes;
    private final LongAdder checkedObjectCount;
    private final LongAdder repairedObjectCount;
    private final TieringInputs replica;
    private final ReadPacer pacer;

    /** The last started check of each key that is being checked; shared by the instances of one replica. */
    private final Map<String, CompletableFuture<Progress>> runningChecks;

    ObjectCheck(
            TieringInputs replica,
            StoreHealth health,
            ColdReads coldReads,
            ObjectRepair objectRepair,
            BlockCodec codec,
            RetryPolicy retryPolicy,
            ReadPacer pacer,
            int chunkBytes,
            LongAdder checkedObjectCount,
            LongAdder repairedObjectCount,
            Map<String, CompletableFuture<Progress>> runningChecks) {
        this.runningChecks = runningChecks;
        this.health = health;
        this.coldReads = coldReads;
        this.objectRepair = objectRepair;
        this.codec = codec;
        this.retryPolicy = retryPolicy;
        this.chunkBytes = chunkBytes;
        this.checkedObjectCount = checkedObjectCount;
        this.repairedObjectCount = repairedObjectCount;
        this.replica = replica;
        this.pacer = pacer;
    }

    /**
     * Checks the first object that ends above {@code offset}, unless it was committed after {@code maxCommitTimeMs}. The
     * future fails only if the store is unavailable, so that the caller repeats the check.
     */
    CompletableFuture<Progress> checkObject(long offset, long maxCommitTimeMs) {
        RemoteChain chain = replica.getChain();
        PageReference page = chain.findPage(offset);
        long limitOffset = page == null ? chain.remoteLog().endOffset() : page.endOffset();
        return (page == null
                        ? CompletableFuture.completedFuture(chain.remoteLog().segments())
                        : checkPage(chain, page))
                .thenApply(entries -> Optional.ofNullable(RemoteChain.findEntry(entries, offset)))
                .thenCompose(entry -> {
                    long gapEndOffset = entry.map(RemoteSegment::startOffset).orElse(limitOffset);
                    if (offset < gapEndOffset) {
                        reportCheck(offset, gapEndOffset, false);
                    }
                    if (entry.isEmpty()) {
                        return CompletableFuture.completedFuture(new Progress(limitOffset));
                    }
                    if (chain.remoteLog().isDiscarded(entry.get())) {
                        // A report of its damage may have arrived after the discard.
                        reportCheck(entry.get().startOffset(), entry.get().endOffset(), false);
                        return CompletableFuture.completedFuture(
                                new Progress(entry.get().endOffset()));
                    }
                    return entry.get().commitTimeMs() > maxCommitTimeMs
                            ? CompletableFuture.completedFuture(new Progress(
                                    offset, OptionalLong.of(entry.get().commitTimeMs())))
                            : enqueueCheck(chain.formatSegmentKey(entry.get()), entry.get());
                })
                .exceptionallyCompose(error -> skipUnlessTransient(error, limitOffset));
    }

    /** Returns whether the chain has {@code key}, which starts at {@code startOffset}, and otherwise withdraws its damage. */
    CompletableFuture<Boolean> confirmKey(String key, long startOffset) {
        RemoteChain chain = replica.getChain();
        if (chain.remoteLog().pages().stream().map(chain::formatPageKey).anyMatch(key::equals)) {
            return CompletableFuture.completedFuture(true);
        }
        PageReference page =
                chain.findPage(Math.max(startOffset, chain.remoteLog().getRetainedStartOffset()));
        return (page == null
                        ? CompletableFuture.completedFuture(chain.remoteLog().segments())
                        : retryRead(page.endOffset(), () -> coldReads.loadPage(chain, page)))
                .handle((entries, error) -> {
                    // An unreadable page does not prove that the object has been replaced.
                    boolean isCurrent = error != null
                            || entries.stream()
                                    .filter(entry -> !chain.remoteLog().isDiscarded(entry))
                                    .map(chain::formatSegmentKey)
                                    .anyMatch(key::equals);
                    if (!isCurrent) {
                        health.withdrawDamage(key);
                    }
                    return isCurrent;
                });
    }

    /** Downloads the page, because the cache would hide its damage. A damaged one is rewritten if the cache has its entries. */
    private CompletableFuture<List<RemoteSegment>> checkPage(RemoteChain chain, PageReference page) {
        Supplier<CompletableFuture<List<RemoteSegment>>> download = () -> retryRead(
                page.endOffset(),
                () -> coldReads
                        .createObjectReader(Scrubber.CLIENT_KEY)
                        .readObject(
                                chain.formatPageKey(page),
                                response -> ManifestPages.decodePage(
                                        chain.partitionId(), page, ByteBufUtil.getBytes(response))));
        CompletableFuture<List<RemoteSegment>> cachedEntries =
                retryRead(page.endOffset(), () -> coldReads.loadPage(chain, page));
        return cachedEntries.thenCompose(_ -> download.get()).exceptionallyCompose(error -> {
            if (!StoreHealth.indicatesDamage(error) || !isCurrentPage(page)) {
                return CompletableFuture.failedFuture(error);
            }
            reportCheck(page.startOffset(), page.endOffset(), true);
            return cachedEntries
                    .thenCompose(entries -> retryRead(
                            page.endOffset(),
                            () -> isCurrentPage(page)
                                    ? objectRepair.repairPage(chain, page, entries)
                                    : CompletableFuture.failedFuture(error)))
                    .thenCompose(_ -> {
                        repairedObjectCount.increment();
                        LOG.warn(
                                "Repaired key={} from its cached entries. The damage was: {}",
                                chain.formatPageKey(page),
                                Futures.unwrapCause(error).getMessage());
                        return download.get();
                    });
        });
    }

    private boolean isCurrentPage(PageReference page) {
        return !replica.isClosed()
                && replica.getRemoteLog().pages().stream()
                        .anyMatch(current -> current.pageId().equals(page.pageId()));
    }

    /** Repeats a report of damage until the controller has it. The next recheck repeats any other. */
    private void reportCheck(long startOffset, long endOffset, boolean isDamaged) {
        Futures.retryOperation(
                replica.getEventLoop(),
                retryPolicy.createBackoff(),
                () -> objectRepair.reportCheck(replica, new OffsetRange(startOffset, endOffset), isDamaged),
                _ -> isDamaged && isRetained(endOffset));
    }

    /** Checks of one object run in sequence, so that two of them never repair the same damage. */
    private CompletableFuture<Progress> enqueueCheck(String key, RemoteSegment entry) {
        CompletableFuture<Progress> previous = runningChecks.get(key);
        CompletableFuture<Progress> check = previous == null
                ? checkEntry(key, entry)
                : previous.handle((_, _) -> key).thenCompose(_ -> checkEntry(key, entry));
        runningChecks.put(key, check);
        return check.whenComplete((_, _) -> runningChecks.remove(key, check));
    }

    private CompletableFuture<Progress> checkEntry(String key, RemoteSegment entry) {
        return verifyObject(key, entry)
                .exceptionallyCompose(error -> StoreHealth.indicatesDamage(error) && isRetained(entry.endOffset())
                        ? confirmKey(key, entry.startOffset())
                                .thenCompose(isCurrent -> isCurrent
                                        ? repairObject(key, entry, Futures.unwrapCause(error))
                                        : CompletableFuture.allOf())
                        : CompletableFuture.failedFuture(error))
                .thenApply(_ -> new Progress(entry.endOffset()))
                .exceptionallyCompose(error -> skipUnlessTransient(error, entry.endOffset()));
    }

    private CompletableFuture<Void> verifyObject(String key, RemoteSegment entry) {
        ObjectReader reader = new PacedReader(entry.endOffset());
        return SegmentFooter.readCommittedFooter(reader, key, entry)
                .thenCompose(footer -> SegmentCheck.checkContents(reader, codec, footer))
                .thenRun(() -> {
                    checkedObjectCount.increment();
                    reportCheck(entry.startOffset(), entry.endOffset(), false);
                });
    }

    private CompletableFuture<Void> repairObject(String key, RemoteSegment entry, Throwable damage) {
        reportCheck(entry.startOffset(), entry.endOffset(), true);
        return objectRepair
                .repairObject(replica, entry, new PacedReader(entry.endOffset()))
                .thenCompose(_ -> verifyObject(key, entry))
                .whenComplete((_, error) -> {
                    if (error == null) {
                        repairedObjectCount.increment();
                        LOG.warn(
                                "Repaired key={} from the local segment or from tail objects. The damage was: {}",
                                key,
                                damage.getMessage());
                    } else {
                        LOG.error(
                                "key={} with the offsets [{}, {}) of topic={} is damaged ({}) and was not repaired: {}",
                                key,
                                entry.startOffset(),
                                entry.endOffset(),
                                replica.getTopic().name(),
                                damage.getMessage(),
                                Futures.unwrapCause(error).getMessage());
                    }
                });
    }

    /** A failure that a repetition would not end must not hold up the rest of a pass. */
    private CompletableFuture<Progress> skipUnlessTransient(Throwable error, long nextOffset) {
        boolean isTransient = Futures.unwrapCause(error) instanceof ObjectStoreException failure
                && switch (failure.getReason()) {
                    case CLOCK_SKEWED, UNSUPPORTED, THROTTLED, TIMED_OUT, NOT_SENT, UNAVAILABLE -> true;
                    case NOT_FOUND, OBJECT_TOO_SHORT, ACCESS_DENIED, BUCKET_NOT_FOUND -> false;
                };
        return isTransient
                ? CompletableFuture.failedFuture(error)
                : CompletableFuture.completedFuture(new Progress(nextOffset));
    }

    private boolean isRetained(long endOffset) {
        return !replica.isClosed() && endOffset > replica.getRemoteLog().getRetainedStartOffset();
    }

    /** Repeats a read that suggests damage, unless retention has meanwhile passed {@code endOffset}. */
    private <T> CompletableFuture<T> retryRead(long endOffset, Supplier<CompletableFuture<T>> read) {
        AtomicInteger attemptCount = new AtomicInteger();
        return Futures.retryOperation(
                replica.getEventLoop(),
                retryPolicy.createBackoff(),
                read,
                error -> StoreHealth.indicatesDamage(error)
                        && isRetained(endOffset)
                        && attemptCount.incrementAndGet() < MAX_READ_ATTEMPTS);
    }

    private final class PacedReader implements ObjectReader {
        private final ObjectReader delegate = coldReads.createObjectReader(Scrubber.CLIENT_KEY);
        private final long endOffset;

        PacedReader(long endOffset) {
            this.endOffset = endOffset;
        }

        @Override
        public <T> CompletableFuture<T> readRange(String key, long position, int length, ResponseDecoder<T> decoder) {
            return startRead(length, () -> delegate.readRange(key, position, length, decoder));
        }

        @Override
        public <T> CompletableFuture<T> readObject(String key, ResponseDecoder<T> decoder) {
            return startRead(0, () -> delegate.readObject(key, decoder));
        }

        /** A small read counts as a whole chunk, which bounds the rate of requests too. */
        private <T> CompletableFuture<T> startRead(int length, Supplier<CompletableFuture<T>> read) {
            int chargedBytes = Math.max(length, chunkBytes);
            return retryRead(endOffset, () -> pacer.startRead(replica.getEventLoop(), chargedBytes, read));
        }
    }
}
