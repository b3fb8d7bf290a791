package io.tierlog.tiering.context;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.storage.LocalLog;
import org.jspecify.annotations.Nullable;

/** The current state of one partition, for its cold reads. Owned by the shard's event loop. */
public interface ReadInputs {
    EventLoop getEventLoop();

    PartitionId getPartitionId();

    /** Returns null if the reads may use only the remote chain. */
    @Nullable
    LocalLog getLog();

    RemoteLog getRemoteLog();

    /** Returns the latest image, for the cluster's id and time; it may be ahead of {@link #getRemoteLog}. */
    MetadataImage getImage();

    boolean isClosed();

    default RemoteChain getChain() {
        return new RemoteChain(getImage().clusterId(), getPartitionId(), getRemoteLog());
    }
}
