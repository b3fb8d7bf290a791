package io.tierlog.coordinator;

import io.tierlog.coordinator.log.OffsetsLog;
import io.tierlog.coordinator.transaction.TransactionHost;

/** One shard of the broker, as the coordinator uses it. Except for {@link #getEventLoop}, it is called on that shard. */
public interface CoordinatorHost extends OffsetsLog, TransactionHost {

    /** Calls {@code listener} after the shard has applied each later image. */
    void addImageListener(Runnable listener);
}
