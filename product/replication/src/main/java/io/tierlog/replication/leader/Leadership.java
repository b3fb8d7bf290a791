package io.tierlog.replication.leader;

import io.tierlog.common.RequestException;
import java.util.concurrent.CompletableFuture;

/** What a leader can prove about its epoch. Used on the shard's event loop. */
public interface Leadership {
    /** Returns whether the ISR has synced this epoch's epoch marker, which proves that the high watermark is the latest. */
    boolean isEpochMarkerCommitted();

    /** Returns whether the ISR is large enough to commit. */
    boolean hasMinimumIsr();

    /**
     * Returns a future that completes, on the shard's event loop, when the epoch marker is committed and an ISR of minimum size
     * has confirmed this epoch after the call. It fails with {@link RequestException} if the epoch ends or the ISR is too
     * small. The caller applies the timeout, by completing the future.
     */
    CompletableFuture<Void> confirmLeadership();
}
