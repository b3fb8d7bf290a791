package io.tierlog.storage.segment;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The footers of the most recently read segment files, since each read of a closed segment needs its block index. Thread-safe. */
public final class FooterCache {
    /** A footer takes about 500 bytes of heap per MiB of batches, so the cache takes at most about 8 MiB. */
    private static final long MAX_BATCH_BYTES = 16L << 30;

    private static final int MAX_FOOTER_COUNT = 512;

    private record Key(SegmentFile file, int generation) {}

    /** Least recently used first. */
    private final LinkedHashMap<Key, FileFooter> footers = new LinkedHashMap<>(16, 0.75f, true);

    private long batchBytes;

    synchronized @Nullable FileFooter findFooter(SegmentFile file, int generation) {
        return footers.get(new Key(file, generation));
    }

    synchronized void addFooter(SegmentFile file, int generation, FileFooter footer) {
        if (footers.putIfAbsent(new Key(file, generation), footer) == null) {
            batchBytes += footer.summary().getSizeBytes();
        }
        while (footers.size() > MAX_FOOTER_COUNT || batchBytes > MAX_BATCH_BYTES) {
            batchBytes -= footers.pollFirstEntry().getValue().summary().getSizeBytes();
        }
    }
}
