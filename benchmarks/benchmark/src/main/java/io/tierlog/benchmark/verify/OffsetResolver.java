package io.tierlog.benchmark.verify;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the offsets of one partition's records that were acknowledged without one, as the Java client does after
 * DUPLICATE_SEQUENCE_NUMBER. It keeps the deliveries of each block until all of them are acknowledged. Thread-safe.
 */
final class OffsetResolver {
    private record Deliveries(long startOffset, LongList identities) {}

    private final OffsetDigest acknowledged;
    private final LongSet unresolvedIdentities = new LongOpenHashSet();
    private final List<Deliveries> blocks = new ArrayList<>();

    OffsetResolver(OffsetDigest acknowledged) {
        this.acknowledged = acknowledged;
    }

    synchronized void addAcknowledgement(long identity) {
        unresolvedIdentities.add(identity);
    }

    /** Offsets are consecutive; {@link Verifier} reports a violation otherwise. */
    synchronized void addDelivery(long offset, long identity) {
        if (blocks.isEmpty() || offset % OffsetDigest.BLOCK_OFFSET_COUNT == 0) {
            blocks.removeIf(block -> block.identities().size()
                    == acknowledged.countRecords(block.startOffset() / OffsetDigest.BLOCK_OFFSET_COUNT));
            blocks.add(new Deliveries(offset, new LongArrayList()));
        }
        blocks.getLast().identities().add(identity);
    }

    /** Adds the delivered records without an offset to the digest of acknowledgements, and returns the number of the others. */
    synchronized int resolveOffsets() {
        for (Deliveries block : blocks) {
            for (int index = 0; index < block.identities().size(); index++) {
                long identity = block.identities().getLong(index);
                if (unresolvedIdentities.remove(identity)) {
                    acknowledged.addRecord(block.startOffset() + index, identity);
                }
            }
        }
        return unresolvedIdentities.size();
    }
}
