package io.tierlog.link;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.SortedLists;
import io.tierlog.metadata.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far the committed records of one partition, from its promotion on, are in the source. The n-th of them gets the promotion offset
 * plus n there, and the sequence n, so the source itself refuses a repeated or a misplaced batch. Thread-safe.
 */
final class PartitionExport {
    private static final int MAX_CHECKPOINT_COUNT = 256;

    /** {@code recordCount} exported records lie below the local {@code offset}. */
    record Checkpoint(long offset, long recordCount) {}

    private final Topic topic;
    private final int index;
    /** In offset order; the last one is the current position. */
    private List<Checkpoint> checkpoints = new ArrayList<>();

    private long checkpointInterval = 1;
    private volatile @Nullable String problem;

    PartitionExport(Topic topic, int index) {
        this.topic = topic;
        this.index = index;
        checkpoints.add(new Checkpoint(
                LinkHost.getLink(topic).getReversal().startOffsets().get(index), 0));
    }

    Topic getTopic() {
        return topic;
    }

    long getPromotionOffset() {
        return LinkHost.getLink(topic).getPromotionOffset(index);
    }

    @Nullable
    String getProblem() {
        return problem;
    }

    void setProblem(@Nullable String description) {
        problem = description;
    }

    synchronized Checkpoint getPosition() {
        return checkpoints.getLast();
    }

    synchronized void advancePosition(long offset, int addedCount) {
        Checkpoint previous = checkpoints.getLast();
        if (offset <= previous.offset()) {
            return;
        }
        if (checkpoints.size() > 1
                && previous.offset() - checkpoints.get(checkpoints.size() - 2).offset() < checkpointInterval) {
            checkpoints.removeLast();
        }
        if (checkpoints.size() >= MAX_CHECKPOINT_COUNT) {
            checkpoints = IntStream.range(0, checkpoints.size() / 2)
                    .mapToObj(half -> checkpoints.get(2 * half))
                    .collect(Collectors.toCollection(ArrayList::new));
            checkpointInterval = (offset - checkpoints.getFirst().offset()) / checkpoints.size();
        }
        checkpoints.add(new Checkpoint(offset, previous.recordCount() + addedCount));
    }

    /** Returns the source's offset for a consumer at the local {@code offset}. {@code counter} counts the committed records of a local range. */
    long translateOffset(long offset, ToLongFunction<OffsetRange> counter) {
        Checkpoint lower;
        Checkpoint upper;
        synchronized (this) {
            int upperIndex = SortedLists.findFirstAbove(checkpoints, Checkpoint::offset, offset);
            if (upperIndex == 0) {
                return Math.min(offset, getPromotionOffset());
            }
            lower = checkpoints.get(upperIndex - 1);
            upper = checkpoints.get(Math.min(upperIndex, checkpoints.size() - 1));
        }
        long offsetCount = Math.min(offset, upper.offset()) - lower.offset();
        boolean isDense = upper.offset() - lower.offset() == upper.recordCount() - lower.recordCount();
        return getPromotionOffset()
                + lower.recordCount()
                + (isDense || offsetCount == 0
                        ? offsetCount
                        : counter.applyAsLong(new OffsetRange(lower.offset(), offset)));
    }
}
