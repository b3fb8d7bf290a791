package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.DamageClassifier;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import io.tierlog.storage.SegmentReader;
import io.tierlog.storage.TimestampMatch;
import io.tierlog.storage.batch.TimestampSearch;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a prefix of a segment file. It opens the file for each call, and loads a closed segment's index on first use. */
public final class SegmentFileReader implements SegmentReader {
    private static final int MAX_FOOTER_BYTES = 64 * 1024 * 1024;
    private static final int MAX_SCAN_BYTES = 1024 * 1024;

    private interface FileRead<T> {
        T readFrom(DiskFile openFile) throws IOException;
    }

    private final SegmentIo io;
    private final SegmentFile file;
    private final int generation;
    private final SegmentSummary totals;
    private final Consumer<IOException> failureListener;
    private final int scanBytes;
    private volatile @Nullable SegmentSummary index;

    /**
     * @param totals describes the readable batches
     * @param hasFooter whether the index is in the file, not in {@code totals}
     * @param failureListener called on the reading thread; with a {@link CorruptDataException} only for damage
     */
    public SegmentFileReader(
            SegmentIo io,
            SegmentFile file,
            SegmentSummary totals,
            boolean hasFooter,
            Consumer<IOException> failureListener) {
        this.io = io;
        this.file = file;
        this.generation = file.getGeneration();
        this.totals = totals;
        this.failureListener = failureListener;
        this.scanBytes = (int) Math.min(2L * io.indexIntervalBytes(), MAX_SCAN_BYTES);
        this.index = hasFooter ? null : totals;
    }

    @Override
    public long getEndOffset() {
        return totals.getEndOffset();
    }

    @Override
    public ByteBuf readBatches(long offset, long limitOffset, int maxBytes) throws IOException {
        if (offset < totals.getStartOffset() || offset >= Math.min(limitOffset, totals.getEndOffset())) {
            throw new IllegalArgumentException("Cannot read offset=%d with limitOffset=%d from the segment %s"
                    .formatted(offset, limitOffset, totals));
        }
        int boundedBytes = Math.clamp(maxBytes, 0, RecordBatches.MAX_BATCH_BYTES);
        return readFile(openFile -> readRun(openFile, offset, limitOffset, boundedBytes));
    }

    @Override
    public @Nullable TimestampMatch findTimestamp(long timestamp, OffsetRange range) throws IOException {
        return searchFile(openFile -> Optional.ofNullable(scanForTimestamp(openFile, timestamp, clampRange(range))));
    }

    @Override
    public @Nullable TimestampMatch findMaxTimestamp(OffsetRange range) throws IOException {
        return searchFile(openFile -> Optional.ofNullable(searchMaxTimestamp(openFile, clampRange(range))));
    }

    /** Returns the summary, with its index, of the batches below {@code endOffset}, which is a batch boundary. */
    public SegmentSummary readPrefix(long endOffset) throws IOException {
        return readFile(openFile -> {
            SegmentSummary entries;
            try {
                entries = loadIndex(openFile);
            } catch (CorruptDataException _) {
                // The batches may be intact, and the scan rebuilds the index.
                entries = totals;
            }
            int entry = entries.findEntryByOffset(endOffset);
            SegmentSummary prefix = entries.copyPrefix(entry);
            BatchScanner scanner = startScan(openFile, entries, entry);
            while (scanner.getOffset() < endOffset) {
                ByteBuf run = scanner.readRun(endOffset, scanBytes);
                prefix.addBatches(run, io.indexIntervalBytes());
                run.release();
            }
            return prefix;
        });
    }

    private @Nullable TimestampMatch searchFile(FileRead<Optional<TimestampMatch>> search) throws IOException {
        Optional<TimestampMatch> match = readFile(search);
        // Another segment may have overwritten the file during the search.
        checkGeneration();
        return match.orElse(null);
    }

    private <T> T readFile(FileRead<T> read) throws IOException {
        checkGeneration();
        try (DiskFile openFile = io.disk().openFile(file.getPath(), Disk.Mode.READ_DIRECT)) {
            return read.readFrom(openFile);
        } catch (IOException e) {
            checkGeneration();
            IOException failure = DamageClassifier.indicatesDamage(e)
                    ? new CorruptDataException("Segment file %s is damaged: %s".formatted(file.getPath(), e))
                    : new IOException("Cannot read segment file %s: %s".formatted(file.getPath(), e), e);
            failureListener.accept(failure);
            throw failure;
        }
    }

    private void checkGeneration() throws IOException {
        if (file.getGeneration() != generation) {
            throw new IOException("Segment file %s has been deleted, truncated or replaced".formatted(file.getPath()));
        }
    }

    private ByteBuf readRun(DiskFile openFile, long offset, long limitOffset, int maxBytes) throws IOException {
        BatchScanner scanner = seekOffset(openFile, offset);
        while (true) {
            int leadingBytes = scanner.getOffset() == offset ? 0 : Math.min(io.indexIntervalBytes(), MAX_SCAN_BYTES);
            ByteBuf run = scanner.readRun(limitOffset, leadingBytes + maxBytes);
            try {
                if (scanner.getOffset() > offset) {
                    checkGeneration();
                    return trimRun(run, scanner.getPosition() - run.readableBytes(), offset, maxBytes);
                }
            } finally {
                run.release();
            }
        }
    }

    private ByteBuf trimRun(ByteBuf run, long runPosition, long offset, int maxBytes) {
        int startIndex = 0;
        while (RecordBatches.getEndOffset(run, startIndex) <= offset) {
            startIndex += RecordBatches.getSizeBytes(run, startIndex);
        }
        int endIndex = startIndex + BatchScanner.measureRun(run, startIndex, Long.MAX_VALUE, maxBytes);
        long endOffset = offset;
        for (int batch = startIndex; batch < endIndex; batch += RecordBatches.getSizeBytes(run, batch)) {
            endOffset = RecordBatches.getEndOffset(run, batch);
        }
        file.lastCursor = new SegmentFile.Cursor(endOffset, runPosition + endIndex, generation);
        return run.retainedSlice(startIndex, endIndex - startIndex);
    }

    private @Nullable TimestampMatch scanForTimestamp(DiskFile openFile, long timestamp, OffsetRange range)
            throws IOException {
        if (range.startOffset() >= range.endOffset() || totals.getMaxTimestamp() < timestamp) {
            return null;
        }
        SegmentSummary entries = loadIndex(openFile);
        int entry = Math.max(entries.findEntryByTimestamp(timestamp), entries.findEntryByOffset(range.startOffset()));
        BatchScanner scanner = startScan(openFile, entries, entry);
        TimestampMatch match = null;
        while (match == null && scanner.getOffset() < range.endOffset()) {
            ByteBuf run = scanner.readRun(range.endOffset(), scanBytes);
            try {
                match = TimestampSearch.findTimestamp(run, timestamp, range);
            } finally {
                run.release();
            }
        }
        return match;
    }

    /** The index holds the maximum before its last entry in the range; only a range that excludes it needs a full scan. */
    private @Nullable TimestampMatch searchMaxTimestamp(DiskFile openFile, OffsetRange range) throws IOException {
        if (range.startOffset() >= range.endOffset()) {
            return null;
        }
        SegmentSummary entries = loadIndex(openFile);
        int lastEntry = entries.findEntryByOffset(range.endOffset() - 1);
        OffsetRange indexedRange = new OffsetRange(range.startOffset(), entries.getEntryOffset(lastEntry));
        TimestampMatch best = scanForTimestamp(openFile, entries.getEntryMaxTimestamp(lastEntry), indexedRange);
        int firstEntry = best == null ? entries.findEntryByOffset(range.startOffset()) : lastEntry;
        BatchScanner scanner = startScan(openFile, entries, firstEntry);
        while (scanner.getOffset() < range.endOffset()) {
            ByteBuf run = scanner.readRun(range.endOffset(), scanBytes);
            try {
                best = TimestampSearch.selectMaximum(best, TimestampSearch.findMaxTimestamp(run, range));
            } finally {
                run.release();
            }
        }
        return best;
    }

    private OffsetRange clampRange(OffsetRange range) {
        return new OffsetRange(
                Math.max(range.startOffset(), totals.getStartOffset()),
                Math.min(range.endOffset(), totals.getEndOffset()));
    }

    private BatchScanner seekOffset(DiskFile openFile, long offset) throws IOException {
        SegmentFile.Cursor cursor = file.lastCursor;
        if (cursor != null && cursor.offset() == offset && cursor.generation() == generation) {
            return new BatchScanner(io, openFile, totals, offset, cursor.position());
        }
        SegmentSummary entries = offset == totals.getStartOffset() ? totals : loadIndex(openFile);
        return startScan(openFile, entries, entries.findEntryByOffset(offset));
    }

    private BatchScanner startScan(DiskFile openFile, SegmentSummary entries, int entry) {
        return new BatchScanner(io, openFile, totals, entries.getEntryOffset(entry), entries.getEntryPosition(entry));
    }

    private SegmentSummary loadIndex(DiskFile openFile) throws IOException {
        SegmentSummary loaded = index;
        if (loaded != null) {
            return loaded;
        }
        long footerBytes = openFile.getSize() - totals.getSizeBytes();
        if (footerBytes <= 0 || footerBytes > MAX_FOOTER_BYTES) {
            throw new CorruptDataException(
                    "The file has sizeBytes=%d, but holds the segment %s".formatted(openFile.getSize(), totals));
        }
        ByteBuf footer = io.readRange(openFile, totals.getSizeBytes(), (int) footerBytes);
        byte[] encoded = ByteBufUtil.getBytes(footer);
        footer.release();
        loaded = SegmentSummary.decodeFooter(encoded, file.getPath());
        if (!loaded.hasSameTotals(totals)) {
            throw new CorruptDataException("The footer describes %s, expected %s".formatted(loaded, totals));
        }
        index = loaded;
        return loaded;
    }
}
