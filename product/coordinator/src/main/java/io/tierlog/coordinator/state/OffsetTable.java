package io.tierlog.coordinator.state;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.log.GroupRecord.CommittedOffset;
import io.tierlog.coordinator.membership.StateBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The committed offsets of one group. Each block holds those of 64 consecutive partitions in primitive arrays, so an offset
 * takes about 15 bytes instead of the 130 of a map entry with its objects. Owned by the shard.
 */
final class OffsetTable {
    private static final int BLOCK_BYTES = 184;
    private static final int OFFSET_BYTES = Long.BYTES + Integer.BYTES;
    /** A map entry, its key and an empty string. */
    private static final int METADATA_BYTES = 136;

    /** The arrays have one element for each set bit of {@code indexMask}, in index order. */
    private static final class Block {
        long indexMask;
        long[] offsets = {};
        int[] leaderEpochs = {};

        boolean containsIndex(int index) {
            return (indexMask & getBit(index)) != 0;
        }

        int getSlot(int index) {
            return Long.bitCount(indexMask & (getBit(index) - 1));
        }

        /** Adds a slot for {@code index} if it has none, and otherwise removes it. */
        void toggleSlot(int index) {
            int slot = getSlot(index);
            int sourceSlot = containsIndex(index) ? slot + 1 : slot;
            int movedCount = offsets.length - sourceSlot;
            indexMask ^= getBit(index);
            int length = Long.bitCount(indexMask);
            long[] newOffsets = Arrays.copyOf(offsets, length);
            int[] newEpochs = Arrays.copyOf(leaderEpochs, length);
            System.arraycopy(offsets, sourceSlot, newOffsets, length - movedCount, movedCount);
            System.arraycopy(leaderEpochs, sourceSlot, newEpochs, length - movedCount, movedCount);
            offsets = newOffsets;
            leaderEpochs = newEpochs;
        }

        private static long getBit(int index) {
            return 1L << Math.floorMod(index, Long.SIZE);
        }
    }

    /** By the first partition of each block. */
    private final Map<PartitionId, Block> blocks = new HashMap<>();

    /** Only the values that are not empty, which stock consumers never commit. */
    private final Map<PartitionId, String> metadata = new HashMap<>();

    private long sizeBytes;

    boolean isEmpty() {
        return blocks.isEmpty();
    }

    /** Returns the estimated heap of the offsets. */
    long getSizeBytes() {
        return sizeBytes;
    }

    @Nullable
    CommittedOffset findOffset(PartitionId partitionId) {
        Block block = blocks.get(getBlockId(partitionId));
        return block == null || !block.containsIndex(partitionId.index()) ? null : readOffset(block, partitionId);
    }

    /** Returns all offsets, in the order of their partitions. */
    List<CommittedOffset> listOffsets() {
        List<CommittedOffset> offsets = new ArrayList<>();
        blocks.entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .forEach(entry -> collectOffsets(entry.getKey(), entry.getValue(), offsets));
        return offsets;
    }

    /** Returns an upper bound of what {@link #putOffset} would add to {@link #getSizeBytes} for {@code offsets}. */
    long estimateGrowthBytes(Collection<CommittedOffset> offsets) {
        Set<PartitionId> newBlockIds = new HashSet<>();
        long growthBytes = 0;
        for (CommittedOffset offset : offsets) {
            PartitionId blockId = getBlockId(offset.partitionId());
            if (!blocks.containsKey(blockId) && newBlockIds.add(blockId)) {
                growthBytes += BLOCK_BYTES;
            }
            // A request can repeat a partition, so a shorter value must not compensate for a longer one.
            growthBytes += Math.max(0, estimateBytes(offset) - estimateBytes(findOffset(offset.partitionId())));
        }
        return growthBytes;
    }

    void putOffset(CommittedOffset offset) {
        PartitionId partitionId = offset.partitionId();
        Block block = blocks.computeIfAbsent(getBlockId(partitionId), _ -> new Block());
        sizeBytes += estimateBytes(offset) + (block.indexMask == 0 ? BLOCK_BYTES : 0);
        if (block.containsIndex(partitionId.index())) {
            sizeBytes -= estimateBytes(readOffset(block, partitionId));
        } else {
            block.toggleSlot(partitionId.index());
        }
        int slot = block.getSlot(partitionId.index());
        block.offsets[slot] = offset.offset();
        block.leaderEpochs[slot] = offset.leaderEpoch();
        if (offset.metadata().isEmpty()) {
            metadata.remove(partitionId);
        } else {
            metadata.put(partitionId, offset.metadata());
        }
    }

    void removeOffset(PartitionId partitionId) {
        PartitionId blockId = getBlockId(partitionId);
        Block block = blocks.get(blockId);
        if (block != null && block.containsIndex(partitionId.index())) {
            sizeBytes -= estimateBytes(readOffset(block, partitionId));
            block.toggleSlot(partitionId.index());
            metadata.remove(partitionId);
            if (block.indexMask == 0) {
                blocks.remove(blockId);
                sizeBytes -= BLOCK_BYTES;
            }
        }
    }

    void removeTopics(Predicate<UUID> isRemoved) {
        sizeBytes -= blocks.entrySet().stream()
                .filter(entry -> isRemoved.test(entry.getKey().topicId()))
                .mapToLong(entry -> BLOCK_BYTES + (long) OFFSET_BYTES * entry.getValue().offsets.length)
                .sum();
        sizeBytes -= metadata.entrySet().stream()
                .filter(entry -> isRemoved.test(entry.getKey().topicId()))
                .mapToLong(entry -> estimateMetadataBytes(entry.getValue()))
                .sum();
        blocks.keySet().removeIf(blockId -> isRemoved.test(blockId.topicId()));
        metadata.keySet().removeIf(partitionId -> isRemoved.test(partitionId.topicId()));
    }

    private void collectOffsets(PartitionId blockId, Block block, List<CommittedOffset> offsets) {
        for (long mask = block.indexMask; mask != 0; mask &= mask - 1) {
            offsets.add(readOffset(
                    block, new PartitionId(blockId.topicId(), blockId.index() + Long.numberOfTrailingZeros(mask))));
        }
    }

    private CommittedOffset readOffset(Block block, PartitionId partitionId) {
        int slot = block.getSlot(partitionId.index());
        return new CommittedOffset(
                partitionId, block.offsets[slot], block.leaderEpochs[slot], metadata.getOrDefault(partitionId, ""));
    }

    private static PartitionId getBlockId(PartitionId partitionId) {
        return new PartitionId(partitionId.topicId(), partitionId.index() & -Long.SIZE);
    }

    private static long estimateBytes(@Nullable CommittedOffset offset) {
        return offset == null ? 0 : OFFSET_BYTES + estimateMetadataBytes(offset.metadata());
    }

    private static long estimateMetadataBytes(String value) {
        return value.isEmpty() ? 0 : METADATA_BYTES + StateBudget.estimateStringBytes(value);
    }
}
