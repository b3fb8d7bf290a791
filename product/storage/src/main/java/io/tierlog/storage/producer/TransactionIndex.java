package io.tierlog.storage.producer;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.SortedLists;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.common.transaction.OpenTransaction;
import io.tierlog.common.transaction.TransactionMarkers;
import io.tierlog.storage.LogTransactions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one log, derived from its batch headers. Unlike a {@link ProducerTable} it never expires an entry. It keeps
 * the open transactions, the aborted ones, and each committed one that a truncation could reopen or that is open at a segment
 * boundary. Owned by the shard's event loop.
 */
public final class TransactionIndex implements LogTransactions {
    private static final int COMPLETION_BYTES = OpenTransaction.ENCODED_BYTES + Long.BYTES + 2;

    private static final int EVICTION_ENTRY_COUNT = 10_000;
    private static final int MAX_ENTRY_COUNT = 50_000;

    private record Completion(OpenTransaction transaction, long markerOffset, boolean aborted, boolean spansSegments) {}

    private final LongSupplier highWatermarkSupplier;
    private final Map<Long, OpenTransaction> openByProducerId = new HashMap<>();

    /** The first offsets of the open transactions and of {@link #uncommitted}. */
    private final TreeSet<Long> unstableOffsets = new TreeSet<>();

    /** By marker offset: the completions that were not below the high watermark when it was last read. */
    private final ArrayDeque<Completion> uncommitted = new ArrayDeque<>(0);

    /** By marker offset: the earlier completions that are aborted or span segments. */
    private final ArrayList<Completion> retained = new ArrayList<>();

    /** At least the offset count of every transaction in {@link #retained}, which ends a search of it. */
    private long maxOffsetCount;

    private long markerEndOffset;

    private TransactionBudget budget = new TransactionBudget(Long.MAX_VALUE);
    private int chargedEntryCount;

    public TransactionIndex(LongSupplier highWatermarkSupplier) {
        this.highWatermarkSupplier = highWatermarkSupplier;
    }

    @Override
    public long getLastStableOffset() {
        releaseCommittedMarkers();
        long highWatermark = highWatermarkSupplier.getAsLong();
        return unstableOffsets.isEmpty() ? highWatermark : Math.min(highWatermark, unstableOffsets.first());
    }

    @Override
    public @Nullable OpenTransaction findOpenTransaction(long producerId) {
        return openByProducerId.isEmpty() ? null : openByProducerId.get(producerId);
    }

    @Override
    public List<OpenTransaction> listOpenTransactions(long offset) {
        if (getEntryCount() == 0) {
            return List.of();
        }
        return Stream.concat(
                        listCompletions(new OffsetRange(offset, offset)).stream()
                                .map(Completion::transaction),
                        openByProducerId.values().stream().filter(transaction -> transaction.firstOffset() < offset))
                .sorted(Comparator.comparingLong(OpenTransaction::firstOffset))
                .toList();
    }

    @Override
    public List<AbortedTransaction> listAbortedTransactions(OffsetRange range) {
        if (retained.isEmpty() && uncommitted.isEmpty()) {
            return List.of();
        }
        return listCompletions(range).stream()
                .filter(Completion::aborted)
                .map(completion -> new AbortedTransaction(
                        completion.transaction().producerId(),
                        completion.transaction().firstOffset(),
                        completion.markerOffset()))
                .toList();
    }

    @Override
    public List<OpenTransaction> listContinuedCommits(OffsetRange offsets) {
        return listCompletions(new OffsetRange(offsets.startOffset(), offsets.startOffset())).stream()
                .filter(completion -> !completion.aborted() && completion.markerOffset() < offsets.endOffset())
                .map(Completion::transaction)
                .toList();
    }

    @Override
    public long getMarkerEndOffset() {
        return markerEndOffset;
    }

    @Override
    public int getEntryCount() {
        return unstableOffsets.size() + retained.size();
    }

    @Override
    public boolean requiresEviction() {
        releaseCommittedMarkers();
        return retained.size() >= EVICTION_ENTRY_COUNT || budget.requiresEviction(retained.size());
    }

    @Override
    public boolean isEvictionCandidate() {
        return retained.size() + uncommitted.size() >= TransactionBudget.MIN_LIMITED_ENTRY_COUNT;
    }

    @Override
    public boolean isFull() {
        releaseCommittedMarkers();
        return getEntryCount() >= MAX_ENTRY_COUNT || budget.refusesTransaction(getEntryCount());
    }

    /** Charges the entries to {@code shardBudget} from now on. Called once. */
    public void attachBudget(TransactionBudget shardBudget) {
        budget = shardBudget;
        chargedEntryCount = 0;
        updateBudget();
    }

    /** Records a transactional or control batch with its final offsets, which is in the segment from {@code segmentStartOffset} on. */
    public void addBatch(ByteBuf batch, int index, long segmentStartOffset) {
        long producerId = RecordBatches.getProducerId(batch, index);
        long offset = RecordBatches.getBaseOffset(batch, index);
        if (RecordBatches.isControlBatch(batch, index)) {
            markerEndOffset = offset + 1;
            OpenTransaction transaction = openByProducerId.remove(producerId);
            if (transaction != null) {
                releaseCommittedMarkers();
                uncommitted.add(new Completion(
                        transaction,
                        offset,
                        TransactionMarkers.isAbortMarker(batch, index),
                        transaction.firstOffset() < segmentStartOffset));
            }
        } else if (!openByProducerId.containsKey(producerId)) {
            addOpenTransaction(new OpenTransaction(producerId, RecordBatches.getProducerEpoch(batch, index), offset));
        }
    }

    /** Removes the batches from {@code endOffset} on, which reopens the transactions whose markers are among them. */
    public void truncateAt(long endOffset) {
        List<OpenTransaction> open = listOpenTransactions(endOffset);
        retained.subList(countRetainedBelow(endOffset), retained.size()).clear();
        uncommitted.removeIf(completion -> completion.markerOffset() >= endOffset);
        setOpenTransactions(open);
    }

    /** Restarts the index of an empty log. */
    public void resetTo(List<OpenTransaction> open) {
        uncommitted.clear();
        removeMarkersBelow(Long.MAX_VALUE);
        setOpenTransactions(open);
    }

    /** Removes the transactions that ended below the log's new {@code startOffset}. */
    public void removeMarkersBelow(long startOffset) {
        releaseCommittedMarkers();
        retained.subList(0, countRetainedBelow(startOffset)).clear();
        retained.trimToSize();
        updateBudget();
        maxOffsetCount = retained.stream()
                .mapToLong(TransactionIndex::countOffsets)
                .max()
                .orElse(0);
    }

    /** Writes the input of {@link #readFrom}. */
    public void writeTo(ByteBuf output) {
        output.writeInt(retained.size() + uncommitted.size());
        for (Collection<Completion> completions : List.of(retained, uncommitted)) {
            for (Completion completion : completions) {
                completion.transaction().writeTo(output);
                output.writeLong(completion.markerOffset())
                        .writeBoolean(completion.aborted())
                        .writeBoolean(completion.spansSegments());
            }
        }
        OpenTransaction.writeList(output, listOpenTransactions(Long.MAX_VALUE));
    }

    /** Fills the empty index of a log that ends at {@code endOffset}. */
    public void readFrom(ByteBuf input, long endOffset) throws CorruptDataException {
        markerEndOffset = endOffset;
        for (int count = Decoder.readCount(input, "completionCount", COMPLETION_BYTES); count > 0; count--) {
            uncommitted.add(new Completion(
                    OpenTransaction.readFrom(input), input.readLong(), input.readBoolean(), input.readBoolean()));
            releaseCommittedMarkers();
        }
        setOpenTransactions(OpenTransaction.readList(input));
    }

    private void setOpenTransactions(List<OpenTransaction> open) {
        openByProducerId.clear();
        unstableOffsets.clear();
        uncommitted.forEach(
                completion -> unstableOffsets.add(completion.transaction().firstOffset()));
        open.forEach(this::addOpenTransaction);
        updateBudget();
    }

    private void addOpenTransaction(OpenTransaction transaction) {
        openByProducerId.put(transaction.producerId(), transaction);
        unstableOffsets.add(transaction.firstOffset());
        updateBudget();
    }

    private void releaseCommittedMarkers() {
        while (!uncommitted.isEmpty() && uncommitted.getFirst().markerOffset() < highWatermarkSupplier.getAsLong()) {
            Completion completion = uncommitted.removeFirst();
            unstableOffsets.remove(completion.transaction().firstOffset());
            if (completion.aborted() || completion.spansSegments()) {
                retained.add(completion);
                maxOffsetCount = Math.max(maxOffsetCount, countOffsets(completion));
            }
            updateBudget();
        }
    }

    private void updateBudget() {
        budget.updateIndex(chargedEntryCount, getEntryCount());
        chargedEntryCount = getEntryCount();
    }

    /** Returns the completions that began below the end of {@code range}, with a marker at or above its start. */
    private List<Completion> listCompletions(OffsetRange range) {
        int startIndex = countRetainedBelow(range.startOffset());
        int endIndex = startIndex;
        while (endIndex < retained.size()
                && retained.get(endIndex).markerOffset() - maxOffsetCount < range.endOffset()) {
            endIndex++;
        }
        return Stream.concat(retained.subList(startIndex, endIndex).stream(), uncommitted.stream())
                .filter(completion -> completion.markerOffset() >= range.startOffset()
                        && completion.transaction().firstOffset() < range.endOffset())
                .toList();
    }

    private int countRetainedBelow(long offset) {
        return SortedLists.findFirstAbove(retained, Completion::markerOffset, offset - 1);
    }

    private static long countOffsets(Completion completion) {
        return completion.markerOffset() - completion.transaction().firstOffset();
    }
}
