package io.tierlog.common;

/**
 * The end of a log: its last epoch marker and its exclusive end offset. Among the replicas of one partition, a position
 * identifies the whole log before it.
 */
public record LogPosition(int epoch, long endOffset) implements Comparable<LogPosition> {
    public static final int NO_EPOCH = -1;
    public static final LogPosition EMPTY = new LogPosition(NO_EPOCH, 0);

    @Override
    public int compareTo(LogPosition other) {
        return epoch != other.epoch ? Integer.compare(epoch, other.epoch) : Long.compare(endOffset, other.endOffset);
    }
}
