package io.tierlog.coordinator.state;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.log.GroupRecord.CommittedOffset;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.coordinator.membership.GroupContext;
import io.tierlog.coordinator.membership.Membership;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One group: its committed offsets, and its members under whichever protocol they use. Owned by the shard. */
final class Group {
    static final int OVERHEAD_BYTES = 2048;
    private static final int OFFSET_BYTES = 128;

    private final GroupContext context;
    private final String groupId;
    private final NavigableMap<PartitionId, CommittedOffset> offsets = new TreeMap<>();
    private Membership membership;
    private long commitTimeMs;

    Group(GroupContext context, String groupId, Membership membership) {
        this.context = context;
        this.groupId = groupId;
        this.membership = membership;
        context.addStateBytes(OVERHEAD_BYTES);
    }

    static long estimateBytes(@Nullable CommittedOffset offset) {
        return offset == null ? 0 : OFFSET_BYTES + (long) offset.metadata().length();
    }

    Membership getMembership() {
        return membership;
    }

    void replaceMembership(Membership newMembership) {
        membership.close();
        membership = newMembership;
    }

    @Nullable
    CommittedOffset findOffset(PartitionId partitionId) {
        return offsets.get(partitionId);
    }

    Set<PartitionId> getPartitionIds() {
        return offsets.keySet();
    }

    void applyCommit(GroupRecord.OffsetsCommitted record) {
        commitTimeMs = Math.max(commitTimeMs, record.clusterTimeMs());
        for (CommittedOffset offset : record.offsets()) {
            context.addStateBytes(estimateBytes(offset) - estimateBytes(offsets.put(offset.partitionId(), offset)));
        }
    }

    void removeOffsets(Collection<PartitionId> partitionIds) {
        partitionIds.forEach(partitionId -> context.addStateBytes(-estimateBytes(offsets.remove(partitionId))));
    }

    boolean isExpired() {
        GroupConfig config = context.getConfig();
        long idleMs = context.getImage().clusterTimeMs() - Math.max(commitTimeMs, membership.getChangeTimeMs());
        return membership.getMemberCount() == 0
                && idleMs >= (offsets.isEmpty() ? config.emptyGroupRetention() : config.offsetRetention()).toMillis();
    }

    /** Writes the complete state, and returns the number of offsets and members. */
    int writeState() {
        membership.writeState();
        context.writeRecord(new GroupRecord.OffsetsCommitted(groupId, commitTimeMs, List.copyOf(offsets.values())));
        return offsets.size() + membership.getMemberCount();
    }

    void close() {
        membership.close();
        removeOffsets(List.copyOf(offsets.keySet()));
        context.addStateBytes(-OVERHEAD_BYTES);
    }
}
