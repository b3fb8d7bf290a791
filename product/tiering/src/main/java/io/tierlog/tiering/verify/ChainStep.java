package io.tierlog.tiering.verify;

import io.netty.buffer.ByteBufUtil;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.CompactionState;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.ManifestPages;
import io.tierlog.objectformat.SegmentCheck;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.verify.ChainReport.Damage;
import io.tierlog.tiering.verify.ChainReport.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One step of {@link HistoryVerifier#verifyChain}: some consecutive entries of one page, or of the recent ones. */
final class ChainStep {
    private static final int MAX_SEGMENT_COUNT = 32;
    private static final long MAX_STEP_BYTES = 256 << 20;

    private final HistoryVerifier verifier;
    private final RemoteChain chain;
    private final long startOffset;
    private final long limitOffset;
    private final Supplier<CompletableFuture<MetadataImage>> confirmImage;

    private ChainStep(
            HistoryVerifier verifier,
            RemoteChain chain,
            OffsetRange range,
            Supplier<CompletableFuture<MetadataImage>> confirmImage) {
        RemoteLog remoteLog = chain.remoteLog();
        this.verifier = verifier;
        this.chain = chain;
        this.startOffset = remoteLog.skipGaps(Math.max(range.startOffset(), remoteLog.getRetainedStartOffset()));
        this.limitOffset = Math.min(range.endOffset(), remoteLog.endOffset());
        this.confirmImage = confirmImage;
    }

    static CompletableFuture<ChainReport> runStep(
            HistoryVerifier verifier,
            MetadataImage image,
            PartitionId partitionId,
            OffsetRange range,
            Supplier<CompletableFuture<MetadataImage>> confirmImage) {
        RemoteChain chain = new RemoteChain(image.clusterId(), partitionId, findRemoteLog(image, partitionId));
        return new ChainStep(verifier, chain, range, confirmImage).checkNextEntries();
    }

    /** A deleted partition has an empty history. */
    private static RemoteLog findRemoteLog(MetadataImage image, PartitionId partitionId) {
        Partition partition = image.getPartition(partitionId);
        return partition == null ? RemoteLog.EMPTY : partition.remoteLog();
    }

    private CompletableFuture<ChainReport> checkNextEntries() {
        if (startOffset >= limitOffset) {
            return CompletableFuture.completedFuture(createReport(limitOffset, List.of(), List.of()));
        }
        PageReference page = chain.findPage(startOffset);
        if (page == null) {
            return checkEntries(chain.remoteLog().segments());
        }
        return verifier.reader
                .readObject(chain.formatPageKey(page), response -> decodePage(page, ByteBufUtil.getBytes(response)))
                .handle((entries, error) -> error == null ? checkEntries(entries) : reportPageFailure(page, error))
                .thenCompose(Function.identity());
    }

    private List<RemoteSegment> decodePage(PageReference page, byte[] content) throws IOException {
        List<RemoteSegment> entries = ManifestPages.decodePage(chain.partitionId(), page, content);
        PageReference summary = ManifestPages.encodePage(
                        chain.partitionId(), page.pageId(), page.uploaderEpoch(), entries, 0)
                .reference()
                .withExpiredBytes(page.expiredBytes());
        if (!summary.equals(page)) {
            throw new CorruptDataException(
                    "The entries add up to %s, but the metadata log has %s".formatted(summary, page));
        }
        return entries;
    }

    private CompletableFuture<ChainReport> reportPageFailure(PageReference page, Throwable error) {
        Damage damage =
                createDamage(new OffsetRange(page.startOffset(), page.endOffset()), chain.formatPageKey(page), error);
        return confirmImage
                .get()
                .thenApply(image -> findRemoteLog(image, chain.partitionId()).pages().stream()
                                .anyMatch(current -> current.pageId().equals(page.pageId()))
                        ? createReport(page.endOffset(), List.of(), List.of(damage))
                        // The page has expired or has been replaced, so the next step starts again.
                        : createReport(startOffset, List.of(), List.of()));
    }

    private CompletableFuture<ChainReport> checkEntries(List<RemoteSegment> entries) {
        List<RemoteSegment> selectedEntries = selectEntries(entries);
        List<Damage> chainDamage = findChainDamage(selectedEntries);
        long nextOffset = selectedEntries.isEmpty()
                ? limitOffset
                : selectedEntries.getLast().endOffset();
        List<CompletableFuture<Optional<Damage>>> checks =
                selectedEntries.stream().map(this::checkSegment).toList();
        return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> {
                    List<Damage> damage = checks.stream()
                            .flatMap(check -> check.resultNow().stream())
                            .toList();
                    return damage.isEmpty()
                            ? CompletableFuture.completedFuture(createReport(nextOffset, selectedEntries, chainDamage))
                            : confirmImage
                                    .get()
                                    .thenApply(image -> mayBeReplaced(image, damage.getFirst())
                                            // The next step starts again, with the current entries.
                                            ? createReport(startOffset, List.of(), List.of())
                                            : createReport(
                                                    nextOffset,
                                                    selectedEntries,
                                                    Stream.concat(
                                                                    chainDamage.stream(),
                                                                    removeExpiredDamage(image, damage).stream())
                                                            .toList()))
                                    .thenApply(report -> withdrawUnconfirmedDamage(damage, report));
                });
    }

    private List<RemoteSegment> selectEntries(List<RemoteSegment> entries) {
        List<RemoteSegment> selectedEntries = new ArrayList<>();
        long sizeBytes = 0;
        for (RemoteSegment entry : entries) {
            if (selectedEntries.size() == MAX_SEGMENT_COUNT
                    || sizeBytes >= MAX_STEP_BYTES
                    || entry.startOffset() >= limitOffset) {
                break;
            }
            if (entry.endOffset() > startOffset && !chain.remoteLog().isDiscarded(entry)) {
                selectedEntries.add(entry);
                sizeBytes += entry.sizeBytes();
            }
        }
        return selectedEntries;
    }

    private List<Damage> findChainDamage(List<RemoteSegment> entries) {
        if (entries.isEmpty()) {
            return List.of(
                    new Damage(Kind.BROKEN_CHAIN, startOffset, limitOffset, null, "No entry covers these offsets"));
        }
        RemoteLog remoteLog = chain.remoteLog();
        // Only the log start offset may lie inside a segment.
        long expectedOffset = startOffset == remoteLog.getRetainedStartOffset()
                ? Math.min(startOffset, entries.getFirst().startOffset())
                : startOffset;
        List<Damage> damage = new ArrayList<>();
        for (RemoteSegment entry : entries) {
            if (entry.startOffset() != expectedOffset) {
                damage.add(new Damage(
                        Kind.BROKEN_CHAIN,
                        Math.min(expectedOffset, entry.startOffset()),
                        Math.max(expectedOffset, entry.startOffset()),
                        null,
                        "An entry has startOffset=%d, expected %d".formatted(entry.startOffset(), expectedOffset)));
            }
            expectedOffset = remoteLog.skipGaps(entry.endOffset());
        }
        return damage;
    }

    private CompletableFuture<Optional<Damage>> checkSegment(RemoteSegment entry) {
        String key = chain.formatSegmentKey(entry);
        return SegmentFooter.readCommittedFooter(verifier.reader, key, entry)
                .thenCompose(footer -> SegmentCheck.checkContents(verifier.reader, verifier.codec, footer))
                .thenApply(_ -> Optional.<Damage>empty())
                .exceptionallyCompose(
                        error -> classifyFailure(entry, key, error).thenApply(Optional::of));
    }

    /** A read beyond the end of a truncated object looks like a failure of the store, but its size tells them apart. */
    private CompletableFuture<Damage> classifyFailure(RemoteSegment entry, String key, Throwable error) {
        OffsetRange offsets = new OffsetRange(entry.startOffset(), entry.endOffset());
        if (!entry.hasFooter()) {
            return CompletableFuture.completedFuture(new Damage(
                    createDamage(offsets, key, error).kind(),
                    offsets.startOffset(),
                    offsets.endOffset(),
                    key,
                    "The restore found no readable object for these offsets, and no replica had them"));
        }
        return verifier.findObjectSize(key).handle((sizeBytes, listingError) -> {
            boolean hasWrongSize =
                    listingError == null && sizeBytes.isPresent() && sizeBytes.getAsLong() != entry.objectSizeBytes();
            return createDamage(
                    offsets,
                    key,
                    hasWrongSize
                            ? new CorruptDataException("The object has sizeBytes=%d, expected %d"
                                    .formatted(sizeBytes.getAsLong(), entry.objectSizeBytes()))
                            : error);
        });
    }

    /** The reads have recorded each finding for {@code status}, also those of objects that have since left the chain. */
    private ChainReport withdrawUnconfirmedDamage(List<Damage> findings, ChainReport report) {
        for (Damage finding : findings) {
            String key = finding.key();
            if (key != null && !report.damage().contains(finding)) {
                verifier.health.withdrawDamage(key);
            }
        }
        return report;
    }

    private boolean mayBeReplaced(MetadataImage image, Damage damage) {
        CompactionState current = findRemoteLog(image, chain.partitionId()).getCompaction();
        return damage.startOffset() < current.compactedEndOffset()
                && current.replacementCount()
                        != chain.remoteLog().getCompaction().replacementCount();
    }

    private List<Damage> removeExpiredDamage(MetadataImage image, List<Damage> damage) {
        Partition partition = image.getPartition(chain.partitionId());
        return damage.stream()
                .filter(item -> partition != null
                        && item.endOffset() > partition.remoteLog().getRetainedStartOffset())
                .toList();
    }

    private static Damage createDamage(OffsetRange offsets, String key, Throwable error) {
        return new Damage(
                Kind.classifyFailure(error),
                offsets.startOffset(),
                offsets.endOffset(),
                key,
                String.valueOf(Futures.unwrapCause(error).getMessage()));
    }

    private ChainReport createReport(long nextOffset, List<RemoteSegment> entries, List<Damage> damage) {
        long sizeBytes = entries.stream().mapToLong(RemoteSegment::sizeBytes).sum();
        return new ChainReport(
                nextOffset, limitOffset, chain.remoteLog().listLostRanges(), entries.size(), sizeBytes, damage);
    }
}
