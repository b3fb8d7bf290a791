package io.tierlog.simulation.check;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.CompactionConfig;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.ManifestPages;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.simulatedio.SimulatedBucket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Compares one partition's records in the bucket before and after each compacted object is committed. */
public final class CompactionCheck {
    /** One stored record; {@code marker} is null unless it ends a transaction, and {@code producerId} -1 outside one. */
    public record ChainRecord(
            int epoch,
            long timestamp,
            @Nullable ByteBuffer key,
            @Nullable ByteBuffer value,
            long producerId,
            @Nullable ControlRecordType marker) {
        ChainRecord withoutTransaction() {
            return new ChainRecord(epoch, timestamp, key, value, -1, marker);
        }
    }

    private final SimulatedBucket bucket;
    private final PartitionId partitionId;
    private final CommitHistory commits;
    private final NavigableSet<Long> removedOffsets = new TreeSet<>();
    private final Map<String, NavigableMap<Long, ChainRecord>> recordsByObjectKey = new HashMap<>();
    private final List<RemoteSegment> entries = new ArrayList<>();
    private long replacementCount;

    public CompactionCheck(SimulatedBucket bucket, PartitionId partitionId, CommitHistory commits) {
        this.bucket = bucket;
        this.partitionId = partitionId;
        this.commits = commits;
    }

    /** Takes the next version of the chain. After a restore, which may bring records back, {@code continuous} is false. */
    public void observeChain(
            UUID clusterId, RemoteLog remoteLog, CompactionConfig config, boolean continuous, long nowNanos) {
        boolean replaced = continuous && remoteLog.getCompaction().replacementCount() != replacementCount;
        replacementCount = remoteLog.getCompaction().replacementCount();
        NavigableMap<Long, ChainRecord> before = replaced ? listRecords() : new TreeMap<>();
        loadObjects(clusterId, remoteLog);
        if (replaced) {
            long startOffset = remoteLog.getRetainedStartOffset();
            removedOffsets.addAll(checkRemovals(
                    before.tailMap(startOffset, true),
                    listRecords().tailMap(startOffset, true),
                    config,
                    offset -> TimeUnit.NANOSECONDS.toMillis(nowNanos - commits.getCommitNanos(offset))));
        }
    }

    /** {@code retention.bytes} counts compacted objects at their own size, which tiny batches can raise above the original. */
    public boolean exceedsRetentionBytes(long offset, TopicConfig config) {
        List<RemoteSegment> retained =
                entries.stream().filter(entry -> entry.startOffset() >= offset).toList();
        return config.retentionBytes() >= 0
                && retained.stream().anyMatch(RemoteSegment::isCompacted)
                && retained.stream().mapToLong(RemoteSegment::sizeBytes).sum()
                                + commits.computeBytesFrom(retained.getLast().endOffset())
                        >= config.retentionBytes();
    }

    public boolean isInChain(String objectKey) {
        return recordsByObjectKey.containsKey(objectKey);
    }

    /** Returns whether a checked compaction has at some time removed every record of {@code [startOffset, endOffset)}. A skip has none. */
    public boolean wasRemoved(long startOffset, long endOffset) {
        long offset = commits.passSkips(startOffset);
        while (offset < endOffset && removedOffsets.contains(offset)) {
            offset = commits.passSkips(offset + 1);
        }
        return offset >= endOffset;
    }

    /** Returns the removed offsets that no restore has brought back. */
    public Set<Long> listAbsentOffsets() {
        Set<Long> offsets = new TreeSet<>(removedOffsets);
        offsets.removeAll(listRecords().keySet());
        return offsets;
    }

    /** Returns the offsets that {@code after} lacks, or throws {@link AssertionError} if one of them had to stay. */
    public static List<Long> checkRemovals(
            NavigableMap<Long, ChainRecord> before,
            NavigableMap<Long, ChainRecord> after,
            CompactionConfig config,
            LongUnaryOperator getAgeMs) {
        Map<Long, ControlRecordType> outcomesById = new HashMap<>();
        Set<ByteBuffer> supersededKeys = new HashSet<>();
        Set<ByteBuffer> deletedKeys = new HashSet<>();
        Set<Long> idsWithRemovedMarker = new HashSet<>();
        List<Long> removed = new ArrayList<>();
        before.descendingMap().forEach((offset, stored) -> {
            ChainRecord survivor = after.get(offset);
            long id = stored.producerId();
            ControlRecordType outcome = id < 0 ? ControlRecordType.COMMIT : outcomesById.get(id);
            if (survivor == null) {
                removed.add(offset);
                requireCondition(
                        getAgeMs.applyAsLong(offset) >= config.minLagMs(),
                        offset,
                        "was removed within min.compaction.lag.ms");
            }
            if (stored.marker() != null) {
                outcomesById.put(id, stored.marker());
                idsWithRemovedMarker.remove(id);
                if (survivor == null) {
                    idsWithRemovedMarker.add(id);
                }
            } else if (outcome != ControlRecordType.COMMIT) {
                requireCondition(
                        survivor == null
                                ? outcome != null
                                : survivor.equals(stored) && !idsWithRemovedMarker.contains(id),
                        offset,
                        "has lost its transaction's outcome");
            } else {
                ByteBuffer key = stored.key();
                boolean isLatest = key == null || supersededKeys.add(key);
                if (survivor != null) {
                    requireCondition(
                            survivor.withoutTransaction().equals(stored.withoutTransaction()), offset, "has changed");
                    requireCondition(!deletedKeys.contains(key), offset, "has outlived its tombstone");
                } else if (isLatest) {
                    requireCondition(key != null && stored.value() == null, offset, "was the latest value of its key");
                    requireCondition(
                            getAgeMs.applyAsLong(offset) >= config.deleteRetentionMs(),
                            offset,
                            "was removed within delete.retention.ms");
                    deletedKeys.add(Objects.requireNonNull(key));
                }
            }
        });
        (before.isEmpty() ? before : after.headMap(before.lastKey()))
                .keySet()
                .forEach(offset -> requireCondition(before.containsKey(offset), offset, "has come back"));
        return removed;
    }

    private static void requireCondition(boolean condition, long offset, String violation) {
        if (!condition) {
            throw new AssertionError("Compaction: the record at offset=%d %s".formatted(offset, violation));
        }
    }

    private NavigableMap<Long, ChainRecord> listRecords() {
        NavigableMap<Long, ChainRecord> records = new TreeMap<>();
        recordsByObjectKey.values().forEach(records::putAll);
        return records;
    }

    private void loadObjects(UUID clusterId, RemoteLog remoteLog) {
        try {
            entries.clear();
            for (PageReference page : remoteLog.pages()) {
                entries.addAll(ManifestPages.decodePage(
                        partitionId, page, readObject(ObjectKeys.formatPageKey(clusterId, partitionId, page))));
            }
            entries.addAll(remoteLog.segments());
            entries.removeIf(entry -> entry.endOffset() <= remoteLog.getRetainedStartOffset());
            Set<String> keys = new HashSet<>();
            for (RemoteSegment entry : entries) {
                String key = ObjectKeys.formatSegmentKey(clusterId, partitionId, entry);
                keys.add(key);
                if (!recordsByObjectKey.containsKey(key)) {
                    recordsByObjectKey.put(key, entry.hasFooter() ? decodeObject(key) : new TreeMap<>());
                }
            }
            recordsByObjectKey.keySet().retainAll(keys);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] readObject(String key) {
        return Objects.requireNonNull(
                bucket.findObject(key), () -> "The committed key=%s does not exist".formatted(key));
    }

    private NavigableMap<Long, ChainRecord> decodeObject(String key) throws IOException {
        byte[] object = readObject(key);
        BlockCodec codec = new BlockCodec(new UnpooledByteBufAllocator(false));
        NavigableMap<Long, ChainRecord> records = new TreeMap<>();
        for (Chunk chunk : StoredRecords.decodeFooter(key, object).chunks()) {
            ByteBuf batches = codec.decodeBlock(chunk.block(), Unpooled.wrappedBuffer(object), 0, key);
            for (RecordBatch batch : MemoryRecords.readableRecords(ByteBuffer.wrap(ByteBufUtil.getBytes(batches)))
                    .batches()) {
                for (Record stored : batch) {
                    records.put(
                            stored.offset(),
                            new ChainRecord(
                                    batch.partitionLeaderEpoch(),
                                    stored.timestamp(),
                                    stored.key(),
                                    stored.value(),
                                    batch.isTransactional() ? batch.producerId() : -1,
                                    batch.isControlBatch() ? ControlRecordType.parse(stored.key()) : null));
                }
            }
            batches.release();
        }
        return records;
    }
}
