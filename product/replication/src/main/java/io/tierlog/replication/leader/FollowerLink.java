package io.tierlog.replication.leader;

import io.tierlog.storage.SharedBlock;

/** A partition leader's view of one follower's subscription. Used on the shard's event loop. */
interface FollowerLink {
    /** Returns the broker epoch with which the follower connected. */
    long getBrokerEpoch();

    long getAnsweredProbe();

    float getDiskPressure();

    /** Returns whether no frame has arrived from the follower recently. */
    boolean isSilent();

    /** Returns whether the follower has reported a sync, of any partition of its stream, within the last two ticks. */
    boolean isSyncing();

    /** Notes that the leader's log has entries that were not sent. */
    void offerEntries();

    /** Sends {@code block} if that saves the follower its compression. */
    void offerBlock(SharedBlock block);

    /** Notes that the leader's log has synced batches whose blocks the subscription may be waiting for. */
    void onLeaderSynced();

    void offerHighWatermark();

    /** Sends a probe, whose answer confirms the leader epoch. */
    void requestProbe();

    /** Ends the subscription within its epoch, and notifies the follower. */
    void revokeSubscription();

    void endSubscription(boolean disconnected);
}
