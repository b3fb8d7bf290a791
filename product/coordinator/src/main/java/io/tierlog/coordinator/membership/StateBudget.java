package io.tierlog.coordinator.membership;

import io.tierlog.common.RequestException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Limits the estimated heap of groups, for one partition of the offsets topic or for all partitions of a broker. Offsets
 * stay for months, so new groups are refused first. A quarter of the limit is always available to members, and an eighth to
 * open transactions. A load is never refused. Thread-safe.
 */
public final class StateBudget {
    /** What a request adds. */
    public enum Growth {
        /** The first offsets of a group. */
        FIRST_OFFSETS,
        /** A group without offsets, which expires soon after its last member. */
        EMPTY_GROUP,
        FURTHER_OFFSETS,
        MEMBERS,
        TRANSACTIONAL_ID,
        /** A transactional id for which no other one has to expire early. */
        ADDITIONAL_TRANSACTIONAL_ID,
        /** The participants or the staged offsets of a transaction. */
        OPEN_TRANSACTION
    }

    private static final double FIRST_OFFSETS_FRACTION = 0.625;
    private static final double EMPTY_GROUP_FRACTION = 0.75;
    private static final double FURTHER_OFFSETS_FRACTION = 0.875;
    private static final double RESERVED_MEMBER_FRACTION = 0.25;
    private static final double RESERVED_TRANSACTION_FRACTION = 0.125;
    private static final double TRANSACTIONAL_ID_FRACTION = 0.5;
    private static final double ADDITIONAL_TRANSACTIONAL_ID_FRACTION = 0.25;

    /** A broker can take over all members of another full one. */
    private static final int MAX_LOADED_MEMBER_FACTOR = 2;

    private final long maxBytes;
    private final @Nullable StateBudget parent;
    private final Runnable refusalListener;
    private final AtomicLong offsetBytes = new AtomicLong();
    private final AtomicLong memberBytes = new AtomicLong();
    private final AtomicLong transactionalIdBytes = new AtomicLong();
    private final AtomicLong openTransactionBytes = new AtomicLong();

    /** Creates the budget of a broker; {@code refusalListener} runs for each refused request. */
    public StateBudget(long maxBytes, Runnable refusalListener) {
        this(maxBytes, null, refusalListener);
    }

    private StateBudget(long maxBytes, @Nullable StateBudget parent, Runnable refusalListener) {
        this.maxBytes = maxBytes;
        this.parent = parent;
        this.refusalListener = refusalListener;
    }

    /** Returns the heap of the characters of {@code value}: one byte each if all are in Latin-1, and otherwise two. */
    public static long estimateStringBytes(@Nullable String value) {
        return value == null ? 0 : value.length() * (value.chars().allMatch(character -> character <= 0xFF) ? 1L : 2L);
    }

    /** Returns the budget of a partition, whose bytes count toward this budget too. */
    public StateBudget createChild(long maxChildBytes) {
        return new StateBudget(maxChildBytes, this, refusalListener);
    }

    public void addOffsetBytes(long deltaBytes) {
        offsetBytes.addAndGet(deltaBytes);
        if (parent != null) {
            parent.addOffsetBytes(deltaBytes);
        }
    }

    public void addMemberBytes(long deltaBytes) {
        memberBytes.addAndGet(deltaBytes);
        if (parent != null) {
            parent.addMemberBytes(deltaBytes);
        }
    }

    public void addTransactionalIdBytes(long deltaBytes) {
        transactionalIdBytes.addAndGet(deltaBytes);
        if (parent != null) {
            parent.addTransactionalIdBytes(deltaBytes);
        }
    }

    public void addOpenTransactionBytes(long deltaBytes) {
        openTransactionBytes.addAndGet(deltaBytes);
        if (parent != null) {
            parent.addOpenTransactionBytes(deltaBytes);
        }
    }

    public void releaseAllBytes() {
        addTransactionalIdBytes(-transactionalIdBytes.get());
        addOpenTransactionBytes(-openTransactionBytes.get());
        addOffsetBytes(-offsetBytes.get());
        addMemberBytes(-memberBytes.get());
    }

    /** Returns the used part of the limit for new groups, which are refused from 1 on. */
    public double getUsageRatio() {
        return 1 - getFreeBytes(Growth.FIRST_OFFSETS) / (maxBytes * FIRST_OFFSETS_FRACTION);
    }

    /** Returns whether the broker's members are so far beyond its limit that loading more could exhaust the heap. */
    public boolean exceedsLoadLimit() {
        return parent != null ? parent.exceedsLoadLimit() : memberBytes.get() > MAX_LOADED_MEMBER_FACTOR * maxBytes;
    }

    public boolean hasCapacity(Growth growth, long deltaBytes) {
        return deltaBytes <= Math.max(0, getFreeBytes(growth))
                && (parent == null || parent.hasCapacity(growth, deltaBytes));
    }

    /** Throws {@code error} unless this budget and its parent have {@code deltaBytes} left for {@code growth}. */
    public void checkCapacity(String groupId, Growth growth, long deltaBytes, Errors error) {
        if (deltaBytes > Math.max(0, getFreeBytes(growth))) {
            refusalListener.run();
            throw new RequestException(
                    error,
                    "The coordinator of id=%s is full: offsetBytes=%d, memberBytes=%d, transactionalIdBytes=%d, openTransactionBytes=%d, maxBytes=%d; delete unused groups"
                            .formatted(
                                    groupId,
                                    offsetBytes.get(),
                                    memberBytes.get(),
                                    transactionalIdBytes.get(),
                                    openTransactionBytes.get(),
                                    maxBytes));
        }
        if (parent != null) {
            parent.checkCapacity(groupId, growth, deltaBytes, error);
        }
    }

    private double getFreeBytes(Growth growth) {
        long idBytes = transactionalIdBytes.get();
        long longLivedBytes = offsetBytes.get() + idBytes;
        double unusedBytes = (double) maxBytes - longLivedBytes - memberBytes.get() - openTransactionBytes.get();
        return switch (growth) {
            case FIRST_OFFSETS -> Math.min(unusedBytes, maxBytes * FIRST_OFFSETS_FRACTION - longLivedBytes);
            case EMPTY_GROUP -> maxBytes * EMPTY_GROUP_FRACTION - longLivedBytes;
            case FURTHER_OFFSETS -> maxBytes * FURTHER_OFFSETS_FRACTION - longLivedBytes;
            case MEMBERS -> Math.max(unusedBytes, maxBytes * RESERVED_MEMBER_FRACTION - memberBytes.get());
            case TRANSACTIONAL_ID ->
                Math.min(getFreeBytes(Growth.FIRST_OFFSETS), maxBytes * TRANSACTIONAL_ID_FRACTION - idBytes);
            case ADDITIONAL_TRANSACTIONAL_ID ->
                Math.min(getFreeBytes(Growth.FIRST_OFFSETS), maxBytes * ADDITIONAL_TRANSACTIONAL_ID_FRACTION - idBytes);
            case OPEN_TRANSACTION ->
                Math.max(unusedBytes, maxBytes * RESERVED_TRANSACTION_FRACTION - openTransactionBytes.get());
        };
    }
}
