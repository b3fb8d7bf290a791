package io.tierlog.coordinator.state;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.log.GroupRecord.CommittedOffset;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.coordinator.membership.Membership;
import io.tierlog.coordinator.membership.StateBudget;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/** One group: its committed offsets, and its members under whichever protocol they use. Owned by the shard. */
final class Group {
    private static final int OVERHEAD_BYTES = 1024;

    private final String groupId;
    private final StateBudget budget;
    private final OffsetTable offsets = new OffsetTable();
    private final OffsetTable importedOffsets = new OffsetTable();
    private Membership membership;
    private long commitTimeMs;
    private boolean loaded;

    Group(String groupId, StateBudget budget, Membership membership) {
        this.groupId = groupId;
        this.budget = budget;
        this.membership = membership;
        budget.addOffsetBytes(estimateEmptyBytes(groupId));
    }

    /** Returns the heap of a group without members and offsets. */
    static long estimateEmptyBytes(String groupId) {
        return OVERHEAD_BYTES + 2L * groupId.length();
    }

    /** Returns whether the group existed before this coordinator. */
    boolean isLoaded() {
        return loaded;
    }

    void completeLoad(boolean followsLoss) {
        loaded = true;
        membership.resumeMembers(followsLoss);
    }

    Membership getMembership() {
        return membership;
    }

    void replaceMembership(Membership newMembership) {
        membership.close();
        membership = newMembership;
    }

    /** Returns the offsets for reading; changes go through this class, which accounts for their size. */
    OffsetTable getOffsets() {
        return offsets;
    }

    /** Like {@link #getOffsets}, for those of {@link GroupRecord.OffsetsImported}. */
    OffsetTable getImportedOffsets() {
        return importedOffsets;
    }

    void applyImport(GroupRecord.OffsetsImported record) {
        changeOffsets(() -> record.offsets().forEach(importedOffsets::putOffset));
    }

    void applyCommit(GroupRecord.OffsetsCommitted record) {
        commitTimeMs = Math.max(commitTimeMs, record.clusterTimeMs());
        changeOffsets(() -> record.offsets().forEach(offsets::putOffset));
    }

    void removeOffsets(Collection<PartitionId> partitionIds) {
        changeOffsets(() -> {
            partitionIds.forEach(offsets::removeOffset);
            partitionIds.forEach(importedOffsets::removeOffset);
        });
    }

    void removeTopics(Set<UUID> topicIds) {
        changeOffsets(() -> offsets.removeTopics(topicIds::contains));
    }

    void removeImportedTopics(Set<UUID> topicIds) {
        changeOffsets(() -> importedOffsets.removeTopics(topicIds::contains));
    }

    boolean isExpired(GroupConfig config, long clusterTimeMs) {
        long idleMs = clusterTimeMs - Math.max(commitTimeMs, membership.getChangeTimeMs());
        return membership.getMemberCount() == 0
                && idleMs >= (offsets.isEmpty() ? config.emptyGroupRetention() : config.offsetRetention()).toMillis();
    }

    /** Writes the complete state, and returns the number of offsets and members. */
    int writeState(Consumer<GroupRecord> recordWriter) {
        membership.writeState();
        List<CommittedOffset> committedOffsets = offsets.listOffsets();
        recordWriter.accept(new GroupRecord.OffsetsCommitted(groupId, commitTimeMs, committedOffsets));
        List<CommittedOffset> imported = importedOffsets.listOffsets();
        if (!imported.isEmpty()) {
            recordWriter.accept(new GroupRecord.OffsetsImported(groupId, imported));
        }
        return committedOffsets.size() + imported.size() + membership.getMemberCount();
    }

    void close() {
        membership.close();
        budget.addOffsetBytes(-estimateEmptyBytes(groupId) - getOffsetBytes());
    }

    private void changeOffsets(Runnable change) {
        long previousBytes = getOffsetBytes();
        change.run();
        budget.addOffsetBytes(getOffsetBytes() - previousBytes);
    }

    private long getOffsetBytes() {
        return offsets.getSizeBytes() + importedOffsets.getSizeBytes();
    }
}
