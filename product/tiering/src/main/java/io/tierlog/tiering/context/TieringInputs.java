package io.tierlog.tiering.context;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.storage.LocalLog;

/** The current state of one replica, for the parts of its tiering. Owned by the shard's event loop. */
public interface TieringInputs {
    EventLoop getEventLoop();

    LocalLog getLog();

    Topic getTopic();

    RemoteLog getRemoteLog();

    /** Returns the latest image, for the cluster's id and time; it may be ahead of {@link #getRemoteLog}. */
    MetadataImage getImage();

    boolean isClosed();

    /** Returns whether this replica leads and its epoch marker is committed. */
    boolean isEpochMarkerCommitted();

    /** Makes every part re-examine the state, in a later task of the event loop. */
    void requestEvaluation();

    default PartitionId getPartitionId() {
        return getLog().getPartitionId();
    }

    default RemoteChain getChain() {
        return new RemoteChain(getImage().clusterId(), getPartitionId(), getRemoteLog());
    }
}
