package io.tierlog.metadata;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * The immutable partitions of a topic. Successive versions share their unchanged chunks, so that neither a change nor the
 * search for it visits every partition: each shard of each broker makes that search for every segment of the cluster.
 */
public final class PartitionList extends AbstractList<Partition> implements RandomAccess {
    private static final int CHUNK_SIZE = 64;

    private final Partition[][] chunks;
    private final int size;

    private PartitionList(Partition[][] chunks, int size) {
        this.chunks = chunks;
        this.size = size;
    }

    /** Returns {@code partitions} itself if it is a {@code PartitionList}. */
    public static PartitionList copyOf(List<Partition> partitions) {
        if (partitions instanceof PartitionList list) {
            return list;
        }
        Partition[][] chunks = new Partition[Math.ceilDiv(partitions.size(), CHUNK_SIZE)][];
        for (int chunkIndex = 0; chunkIndex < chunks.length; chunkIndex++) {
            int startIndex = chunkIndex * CHUNK_SIZE;
            chunks[chunkIndex] = partitions
                    .subList(startIndex, Math.min(partitions.size(), startIndex + CHUNK_SIZE))
                    .toArray(Partition[]::new);
        }
        return new PartitionList(chunks, partitions.size());
    }

    @Override
    public Partition get(int index) {
        return chunks[Objects.checkIndex(index, size) / CHUNK_SIZE][index % CHUNK_SIZE];
    }

    @Override
    public int size() {
        return size;
    }

    public PartitionList withPartition(int index, Partition partition) {
        int chunkIndex = Objects.checkIndex(index, size) / CHUNK_SIZE;
        Partition[][] newChunks = chunks.clone();
        newChunks[chunkIndex] = chunks[chunkIndex].clone();
        newChunks[chunkIndex][index % CHUNK_SIZE] = partition;
        return new PartitionList(newChunks, size);
    }

    /** Returns, in ascending order, the indexes at which {@code previous} has another instance or has ended. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    public List<Integer> listChangedIndexes(List<Partition> previous) {
        PartitionList other = copyOf(previous);
        List<Integer> indexes = new ArrayList<>();
        for (int chunkIndex = 0; chunkIndex < chunks.length; chunkIndex++) {
            if (chunkIndex < other.chunks.length && chunks[chunkIndex] == other.chunks[chunkIndex]) {
                continue;
            }
            int startIndex = chunkIndex * CHUNK_SIZE;
            for (int index = startIndex; index < startIndex + chunks[chunkIndex].length; index++) {
                if (index >= other.size || get(index) != other.get(index)) {
                    indexes.add(index);
                }
            }
        }
        return indexes;
    }
}
