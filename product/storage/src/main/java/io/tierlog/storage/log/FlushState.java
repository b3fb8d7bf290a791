package io.tierlog.storage.log;

import io.tierlog.storage.SharedBlock;
import java.util.ArrayList;
import java.util.List;

/** What the flusher knows of one log beside its {@link TailIndex}. Owned by the shard's event loop. */
final class FlushState {
    /** The leader's blocks for unflushed batches: disjoint, and in offset order. */
    private final List<SharedBlock> leaderBlocks = new ArrayList<>(0);

    private boolean isFollower;
    private boolean isCompressible = true;
    private boolean isBypassing;

    /** Returns whether the first unflushed batch was appended by a follower. */
    boolean isFollower() {
        return isFollower;
    }

    void setFollower(boolean isFollower) {
        this.isFollower = isFollower;
    }

    /** Returns false if the last block that this log encoded as a leader was left uncompressed. */
    boolean isCompressible() {
        return isCompressible;
    }

    void setCompressible(boolean isCompressible) {
        this.isCompressible = isCompressible;
    }

    /** Returns whether a write that bypasses the WAL is in progress. */
    boolean isBypassing() {
        return isBypassing;
    }

    void setBypassing(boolean isBypassing) {
        this.isBypassing = isBypassing;
    }

    /** Returns the end offset of the last block of the leader, or -1 without one. */
    long getLeaderBlocksEndOffset() {
        return leaderBlocks.isEmpty() ? -1 : leaderBlocks.getLast().getEndOffset();
    }

    void addLeaderBlock(SharedBlock block) {
        leaderBlocks.add(block);
    }

    List<SharedBlock> takeLeaderBlocks() {
        List<SharedBlock> blocks = List.copyOf(leaderBlocks);
        leaderBlocks.clear();
        return blocks;
    }
}
