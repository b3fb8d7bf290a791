package io.tierlog.coordinator;

import io.tierlog.common.io.EventLoop;
import io.tierlog.coordinator.log.OffsetsLog;
import io.tierlog.metadata.MetadataImage;

/** One shard of the broker, as the coordinator uses it. Except for {@link #getEventLoop}, it is called on that shard. */
public interface CoordinatorHost extends OffsetsLog {
    EventLoop getEventLoop();

    MetadataImage getImage();

    /** Calls {@code listener} after the shard has applied each later image. */
    void addImageListener(Runnable listener);
}
