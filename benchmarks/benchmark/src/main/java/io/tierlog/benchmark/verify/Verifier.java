package io.tierlog.benchmark.verify;

import io.tierlog.benchmark.records.KeySpace;
import io.tierlog.benchmark.records.RecordFormat;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that every consumer set reads exactly the acknowledged records, unchanged, in each key's order and at their
 * acknowledged offsets. Memory is one counter per key and one digest per 4,096 records, for each party.
 *
 * <p>Any thread may report acknowledgements. One thread reports the deliveries of a given consumer set and partition.
 */
public final class Verifier {
    private static final long NO_OFFSET = -1;

    private final KeySpace keySpace;
    private final int runId;
    private final Violations violations;
    private final OffsetDigest[] acknowledged;
    private final OffsetResolver[] resolvers;
    private final OffsetDigest[][] delivered;
    private final long[][] nextSequences;
    private final long[][] nextOffsets;

    public Verifier(KeySpace keySpace, int runId, int partitionCount, int consumerSetCount, Violations violations) {
        this.keySpace = keySpace;
        this.runId = runId;
        this.violations = violations;
        acknowledged = createDigests(partitionCount);
        resolvers = Arrays.stream(acknowledged).map(OffsetResolver::new).toArray(OffsetResolver[]::new);
        delivered = new OffsetDigest[consumerSetCount][];
        nextSequences = new long[consumerSetCount][keySpace.getKeyCount()];
        nextOffsets = new long[consumerSetCount][partitionCount];
        for (int setIndex = 0; setIndex < consumerSetCount; setIndex++) {
            delivered[setIndex] = createDigests(partitionCount);
            Arrays.fill(nextOffsets[setIndex], NO_OFFSET);
        }
    }

    public void recordAcknowledgement(int keyIndex, int checksum, long offset) {
        int partition = keySpace.getPartition(keyIndex);
        long identity = computeIdentity(keyIndex, checksum);
        if (offset == NO_OFFSET) {
            resolvers[partition].addAcknowledgement(identity);
        } else {
            acknowledged[partition].addRecord(offset, identity);
        }
    }

    /** Returns the highest acknowledged offset plus one, or 0 before the first acknowledgement. */
    public long getAcknowledgedEndOffset(int partition) {
        return acknowledged[partition].getEndOffset();
    }

    /** Checks a record that a consumer read, and returns whether its header is valid. */
    public boolean checkDelivery(
            int setIndex, int partition, long offset, @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
        long expectedOffset = nextOffsets[setIndex][partition];
        nextOffsets[setIndex][partition] = offset + 1;
        if (expectedOffset != NO_OFFSET && offset != expectedOffset) {
            reportRecord("Offsets are not contiguous: expectedOffset=" + expectedOffset, setIndex, partition, offset);
        }
        if (value == null || !RecordFormat.isIntact(value)) {
            reportRecord("Changed record: the value does not match its checksum", setIndex, partition, offset);
            return false;
        }
        if (RecordFormat.getRunId(value) != runId) {
            reportRecord("Record of another run: runId=" + RecordFormat.getRunId(value), setIndex, partition, offset);
            return false;
        }
        int keyIndex = RecordFormat.getKeyIndex(value);
        if (keySpace.getPartition(keyIndex) != partition
                || !ByteBuffer.wrap(keySpace.getKey(keyIndex)).equals(key)) {
            reportRecord(
                    "Changed record: the key or the partition is not that of keyIndex=" + keyIndex,
                    setIndex,
                    partition,
                    offset);
            return false;
        }
        long sequence = RecordFormat.getSequence(value);
        long expectedSequence = nextSequences[setIndex][keyIndex];
        nextSequences[setIndex][keyIndex] = Math.max(expectedSequence, sequence + 1);
        if (sequence != expectedSequence) {
            reportRecord(
                    "%s or reordered record: keyIndex=%d, sequence=%d, expectedSequence=%d"
                            .formatted(
                                    sequence > expectedSequence ? "Lost" : "Duplicated",
                                    keyIndex,
                                    sequence,
                                    expectedSequence),
                    setIndex,
                    partition,
                    offset);
        }
        long identity = computeIdentity(keyIndex, RecordFormat.getChecksum(value));
        delivered[setIndex][partition].addRecord(offset, identity);
        if (setIndex == 0) {
            resolvers[partition].addDelivery(offset, identity);
        }
        return true;
    }

    /** Compares the acknowledgements with each consumer set's records. Call it when no record is in flight. */
    public void compareDigests() {
        for (int partition = 0; partition < acknowledged.length; partition++) {
            int undeliveredCount = resolvers[partition].resolveOffsets();
            if (undeliveredCount > 0 && delivered.length > 0) {
                violations.add("Lost records that were acknowledged without an offset: recordCount=%d (partition=%d)"
                        .formatted(undeliveredCount, partition));
            }
            NavigableMap<Long, OffsetDigest.Block> expectedBlocks = acknowledged[partition].copyBlocks();
            for (int setIndex = 0; setIndex < delivered.length; setIndex++) {
                compareBlocks(setIndex, partition, expectedBlocks, delivered[setIndex][partition].copyBlocks());
            }
        }
    }

    private void compareBlocks(
            int setIndex,
            int partition,
            Map<Long, OffsetDigest.Block> expectedBlocks,
            Map<Long, OffsetDigest.Block> actualBlocks) {
        Set<Long> blockIndexes = new TreeSet<>(expectedBlocks.keySet());
        blockIndexes.addAll(actualBlocks.keySet());
        for (long blockIndex : blockIndexes) {
            OffsetDigest.Block expected = expectedBlocks.getOrDefault(blockIndex, OffsetDigest.Block.EMPTY);
            OffsetDigest.Block actual = actualBlocks.getOrDefault(blockIndex, OffsetDigest.Block.EMPTY);
            if (!expected.equals(actual)) {
                String problem = switch (Long.signum(actual.recordCount() - expected.recordCount())) {
                    case -1 -> "Lost records";
                    case 1 -> "Records without an acknowledgement";
                    default -> "Offset disagreement";
                };
                long startOffset = blockIndex * OffsetDigest.BLOCK_OFFSET_COUNT;
                violations.add(
                        "%s in offsets [%d, %d): acknowledgedCount=%d, deliveredCount=%d (consumerSet=%d, partition=%d)"
                                .formatted(
                                        problem,
                                        startOffset,
                                        startOffset + OffsetDigest.BLOCK_OFFSET_COUNT,
                                        expected.recordCount(),
                                        actual.recordCount(),
                                        setIndex,
                                        partition));
                return;
            }
        }
    }

    private void reportRecord(String problem, int setIndex, int partition, long offset) {
        violations.add("%s (consumerSet=%d, partition=%d, offset=%d)".formatted(problem, setIndex, partition, offset));
    }

    private static long computeIdentity(int keyIndex, int checksum) {
        return ((long) keyIndex << 32) | Integer.toUnsignedLong(checksum);
    }

    private static OffsetDigest[] createDigests(int partitionCount) {
        return Stream.generate(OffsetDigest::new).limit(partitionCount).toArray(OffsetDigest[]::new);
    }
}
