package io.tierlog.coordinator.membership;

import io.tierlog.common.RequestException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Limits the estimated heap of groups, for one partition of the offsets topic or for all partitions of a broker. Offsets
 * stay for months, so new groups are refused first, and a quarter of the limit is always available to members. A load is
 * never refused. Thread-safe.
 */
public final class StateBudget {
    /** What a request adds. */
    public enum Growth {
        /** The first offsets of a group. */
        FIRST_OFFSETS,
        /** Further offsets of a group, or a group without offsets, which expires soon after its last member. */
        FURTHER_OFFSETS,
        MEMBERS
    }

    private static final double FIRST_OFFSETS_FRACTION = 0.625;
    private static final double FURTHER_OFFSETS_FRACTION = 0.875;
    private static final double RESERVED_MEMBER_FRACTION = 0.25;

    private final long maxBytes;
    private final @Nullable StateBudget parent;
    private final Runnable refusalListener;
    private final AtomicLong offsetBytes = new AtomicLong();
    private final AtomicLong memberBytes = new AtomicLong();

    /** Creates the budget of a broker; {@code refusalListener} runs for each refused request. */
    public StateBudget(long maxBytes, Runnable refusalListener) {
        this(maxBytes, null, refusalListener);
    }

    private StateBudget(long maxBytes, @Nullable StateBudget parent, Runnable refusalListener) {
        this.maxBytes = maxBytes;
        this.parent = parent;
        this.refusalListener = refusalListener;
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

    public void releaseAllBytes() {
        addOffsetBytes(-offsetBytes.get());
        addMemberBytes(-memberBytes.get());
    }

    /** Returns the used part of the limit for new groups, which are refused from 1 on. */
    public double getUsageRatio() {
        return 1 - getFreeBytes(Growth.FIRST_OFFSETS) / (maxBytes * FIRST_OFFSETS_FRACTION);
    }

    /** Throws {@code error} unless this budget and its parent have {@code deltaBytes} left for {@code growth}. */
    public void checkCapacity(String groupId, Growth growth, long deltaBytes, Errors error) {
        if (deltaBytes > Math.max(0, getFreeBytes(growth))) {
            refusalListener.run();
            throw new RequestException(
                    error,
                    "The coordinator of id=%s is full: offsetBytes=%d, memberBytes=%d, maxBytes=%d; delete unused groups"
                            .formatted(groupId, offsetBytes.get(), memberBytes.get(), maxBytes));
        }
        if (parent != null) {
            parent.checkCapacity(groupId, growth, deltaBytes, error);
        }
    }

    private double getFreeBytes(Growth growth) {
        double unusedBytes = (double) maxBytes - offsetBytes.get() - memberBytes.get();
        return switch (growth) {
            case FIRST_OFFSETS -> Math.min(unusedBytes, maxBytes * FIRST_OFFSETS_FRACTION - offsetBytes.get());
            case FURTHER_OFFSETS -> maxBytes * FURTHER_OFFSETS_FRACTION - offsetBytes.get();
            case MEMBERS -> Math.max(unusedBytes, maxBytes * RESERVED_MEMBER_FRACTION - memberBytes.get());
        };
    }
}
