package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.DamageClassifier;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import io.tierlog.storage.SegmentReader;
import io.tierlog.storage.TimestampMatch;
import io.tierlog.storage.batch.TimestampSearch;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a prefix of a segment file. It opens the file for each call, and loads a closed segment's index on first use. */
public final class SegmentFileReader implements SegmentReader {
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
    private final boolean hasRemovedBatches;
    private volatile @Nullable FileFooter indexes;

    /**
     * @param totals describes the readable batches
     * @param hasFooter whether the indexes are in the file, not in {@code totals} and {@code blocks}
     * @param hasRemovedBatches whether the file may hold blocks that a truncation or a crash has made obsolete
     * @param failureListener called on the reading thread; with a {@link CorruptDataException} only for damage
     */
    public SegmentFileReader(
            SegmentIo io,
            SegmentFile file,
            SegmentSummary totals,
            @Nullable BlockIndex blocks,
            boolean hasFooter,
            boolean hasRemovedBatches,
            Consumer<IOException> failureListener) {
        this.io = io;
        this.file = file;
        this.generation = file.getGeneration();
        this.totals = totals;
        this.hasRemovedBatches = hasRemovedBatches;
        this.failureListener = failureListener;
        this.scanBytes = (int) Math.min(2L * io.indexIntervalBytes(), MAX_SCAN_BYTES);
        this.indexes = hasFooter ? null : new FileFooter(totals, blocks);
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

    @Override
    public long findChunkPosition(long position) throws IOException {
        long endPosition = totals.getSizeBytes();
        return file.isPlain()
                ? endPosition
                : readFile(openFile -> openBlocks(openFile).blocks().findChunkPosition(position, endPosition));
    }

    @Override
    public BatchBlock readChunk(long position) throws IOException {
        return readFile(openFile -> openBlocks(openFile).readChunk(position));
    }

    @Override
    public void copyUnverifiedBatches(DiskFile target) throws IOException {
        try (DiskFile openFile = io.disk().openFile(file.getPath(), Disk.Mode.READ_DIRECT)) {
            if (!file.isPlain()) {
                openOrScanBlocks(openFile).copyIntactBlocks(totals.getSizeBytes(), target);
                return;
            }
            long sizeBytes = Math.min(totals.getSizeBytes(), openFile.getSize());
            for (long position = 0; position < sizeBytes; position += MAX_SCAN_BYTES) {
                ByteBuf bytes = io.readRange(openFile, position, (int) Math.min(MAX_SCAN_BYTES, sizeBytes - position));
                try {
                    target.write(bytes.nioBuffer(), position);
                } finally {
                    bytes.release();
                }
            }
        }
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
                    ? createDamageException(e)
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
            return new BatchScanner(openSource(openFile), totals, offset, cursor.position());
        }
        SegmentSummary entries = offset == totals.getStartOffset() ? totals : loadIndex(openFile);
        return startScan(openFile, entries, entries.findEntryByOffset(offset));
    }

    private BatchScanner startScan(DiskFile openFile, SegmentSummary entries, int entry) throws IOException {
        return new BatchScanner(
                openSource(openFile), totals, entries.getEntryOffset(entry), entries.getEntryPosition(entry));
    }

    private BatchScanner.Source openSource(DiskFile openFile) throws IOException {
        return file.isPlain()
                ? (position, _, maxBytes) -> io.readRange(openFile, position, maxBytes)
                : openBlocks(openFile);
    }

    private BlockReader openBlocks(DiskFile openFile) throws IOException {
        return new BlockReader(
                io, file, openFile, Objects.requireNonNull(loadIndexes(openFile).blocks()));
    }

    private SegmentSummary loadIndex(DiskFile openFile) throws IOException {
        return loadIndexes(openFile).summary();
    }

    private FileFooter loadIndexes(DiskFile openFile) throws IOException {
        FileFooter loaded = indexes;
        if (loaded == null) {
            loaded = io.footers().findFooter(file, generation);
            if (loaded == null) {
                loaded = file.isPlain()
                        ? checkFooter(FileFooter.readPlainFooter(io, file, openFile, totals.getSizeBytes()))
                        : readFooterOrScan(openFile);
            }
            indexes = loaded;
        }
        return loaded;
    }

    /** A damaged footer is reported, and the intact blocks stay readable. */
    private FileFooter readFooterOrScan(DiskFile openFile) throws IOException {
        FileFooter footer;
        try {
            footer = checkFooter(FileFooter.readFooter(io, file, openFile));
        } catch (CorruptDataException e) {
            if (hasRemovedBatches) {
                // The scan could end before the blocks that replace them.
                throw e;
            }
            checkGeneration();
            failureListener.accept(createDamageException(e));
            return new FileFooter(totals, scanBlocks(openFile).blocks());
        }
        io.footers().addFooter(file, generation, footer);
        return footer;
    }

    private BlockReader scanBlocks(DiskFile openFile) throws IOException {
        BlockReader reader = new BlockReader(io, file, openFile, new BlockIndex());
        reader.scanBlocks();
        return reader;
    }

    private BlockReader openOrScanBlocks(DiskFile openFile) throws IOException {
        try {
            return openBlocks(openFile);
        } catch (CorruptDataException _) {
            return scanBlocks(openFile);
        }
    }

    private FileFooter checkFooter(FileFooter footer) throws CorruptDataException {
        if (!footer.summary().hasSameTotals(totals)) {
            throw new CorruptDataException("The footer describes %s, expected %s".formatted(footer.summary(), totals));
        }
        return footer;
    }

    private CorruptDataException createDamageException(IOException cause) {
        return new CorruptDataException("Segment file %s is damaged: %s".formatted(file.getPath(), cause));
    }
}
