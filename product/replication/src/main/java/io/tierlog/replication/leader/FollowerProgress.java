package io.tierlog.replication.leader;

import io.tierlog.storage.DiskBudget;
import org.jspecify.annotations.Nullable;

/** The progress of one follower in one leader epoch. Owned by the shard's event loop. */
final class FollowerProgress {
    /** A follower is lagging if it has not synced, within this time, what the leader had synced. */
    private static final int MAX_LAG_TICKS = 5;

    /**
     * Ticks in which a follower that is behind has synced batches of any partition count only after this many. Its removal would
     * not lower the load that delays it, and would add a catch-up. The controller demotes a follower that is slow by itself.
     */
    private static final int MAX_BUSY_TICKS = 25;
    /** The extra time in which a follower receives the metadata of a new epoch. */
    private static final int SUBSCRIPTION_TICKS = 5;
    /** A follower that was removed for lag must keep up for this long before it joins an ISR of minimum size again. */
    private static final int REJOIN_TICKS = 10;

    private final int brokerId;
    private @Nullable FollowerLink link;
    /** The synced end offset, or -1 until the follower has synced the leader's epoch marker. */
    private long syncedOffset = -1;

    private boolean needsRepair;
    private long targetOffset;
    private long targetProbe;
    private int lagTicks = -SUBSCRIPTION_TICKS;
    private int busyTicks;
    private int rejoinTicks;
    private long admissionProbe;
    private long overtakenOffset;
    private int overtakenChecks;
    /** The number of consecutive ticks at which the follower had reached its targets. */
    private int keepUpTicks;

    FollowerProgress(int brokerId) {
        this.brokerId = brokerId;
    }

    int getBrokerId() {
        return brokerId;
    }

    @Nullable
    FollowerLink getLink() {
        return link;
    }

    /** Resets the progress, because a follower that subscribes again may have restarted with another disk. */
    void setLink(FollowerLink newLink) {
        link = newLink;
        syncedOffset = -1;
        keepUpTicks = 0;
        admissionProbe = 0;
        overtakenOffset = -1;
    }

    void clearLink(boolean disconnected) {
        link = null;
        keepUpTicks = 0;
        if (disconnected) {
            lagTicks = Math.max(lagTicks, MAX_LAG_TICKS);
        }
    }

    /** Returns whether the follower has subscribed with a damaged segment that is not uploaded. */
    boolean needsRepair() {
        return needsRepair;
    }

    void setNeedsRepair(boolean isDamaged) {
        needsRepair = isDamaged;
    }

    long getSyncedOffset() {
        return syncedOffset;
    }

    void setSyncedOffset(long offset) {
        syncedOffset = offset;
    }

    /** Returns the highest probe that the follower has answered while it followed this epoch. */
    long getConfirmedProbe() {
        return link == null ? 0 : link.getAnsweredProbe();
    }

    /** Checks whether the follower has reached the previous targets, and if so sets the given ones. */
    void measureLag(long leaderSyncedOffset, long pendingProbe) {
        if (link != null && syncedOffset >= targetOffset && getConfirmedProbe() >= targetProbe) {
            keepUpTicks++;
            resetLag();
            targetOffset = leaderSyncedOffset;
            targetProbe = pendingProbe;
            rejoinTicks = Math.max(rejoinTicks - 1, 0);
        } else {
            keepUpTicks = 0;
            if (link != null && link.isSyncing() && busyTicks < MAX_BUSY_TICKS) {
                busyTicks++;
            } else {
                lagTicks++;
            }
            targetProbe = Math.min(targetProbe, pendingProbe);
        }
    }

    /** Counts one check if the follower lacks the previous {@code offsetOfOthers}, and otherwise starts to wait for this one. */
    void measureOvertaking(long offsetOfOthers, FollowerStalls stalls) {
        if (syncedOffset >= overtakenOffset) {
            overtakenOffset = offsetOfOthers;
            overtakenChecks = 0;
        } else {
            overtakenChecks++;
        }
        stalls.recordLag(this, overtakenOffset, overtakenChecks);
    }

    /** Makes the reported progress valid for an admission only once the current subscription has answered {@code probe}. */
    void setAdmissionProbe(long probe) {
        admissionProbe = probe;
    }

    boolean awaitsAdmissionProbe() {
        return getConfirmedProbe() < admissionProbe;
    }

    boolean hasFullDisk() {
        return link != null && link.getDiskPressure() == DiskBudget.FULL_PRESSURE;
    }

    int getLagTicks() {
        return lagTicks;
    }

    boolean isLagging() {
        return lagTicks >= MAX_LAG_TICKS;
    }

    /** Returns whether the follower has been less than one tick behind for a second. */
    boolean isKeepingUp() {
        return keepUpTicks >= REJOIN_TICKS;
    }

    /** Returns whether nothing has arrived from the follower recently, as opposed to its disk being slow. */
    boolean isUnreachable() {
        return link == null || link.isSilent();
    }

    void delayRejoin() {
        rejoinTicks = REJOIN_TICKS;
    }

    boolean isRejoinDelayed() {
        return rejoinTicks > 0;
    }

    /** Discards the lag that the follower had while it was outside the ISR. */
    void resetLag() {
        busyTicks = 0;
        lagTicks = 0;
    }
}
