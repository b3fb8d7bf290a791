package io.tierlog.replication.leader;

/** Numbers the probes of one shard, so that one answer confirms every earlier request. Owned by the shard's event loop. */
final class ProbeCounter {
    private long lastProbe;

    /** Returns a probe number above every one that has been sent. */
    long allocateProbe() {
        return ++lastProbe;
    }

    long getLastProbe() {
        return lastProbe;
    }
}
