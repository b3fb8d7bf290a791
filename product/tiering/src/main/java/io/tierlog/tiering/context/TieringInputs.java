package io.tierlog.tiering.context;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Topic;
import io.tierlog.storage.LocalLog;

/** The current state of one replica, for the parts of its tiering. Owned by the shard's event loop. */
public interface TieringInputs extends ReadInputs {
    @Override
    LocalLog getLog();

    Topic getTopic();

    /** Returns whether this replica leads and its epoch marker is committed. */
    boolean isEpochMarkerCommitted();

    /** Makes every part re-examine the state, in a later task of the event loop. */
    void requestEvaluation();

    @Override
    default PartitionId getPartitionId() {
        return getLog().getPartitionId();
    }
}
