package io.tierlog.coordinator.log;

import java.util.ArrayList;
import java.util.List;

/** Shares one confirmation of the leader epoch among the reads that arrived before it started. Owned by the shard. */
public final class LeadershipConfirmer {
    private final LogChannel channel;
    private List<Runnable> waitingCallbacks = new ArrayList<>();
    private boolean confirming;

    public LeadershipConfirmer(LogChannel channel) {
        this.channel = channel;
    }

    /** Runs {@code callback} when the leader epoch is proven to have been current after this call. */
    public void awaitConfirmation(Runnable callback) {
        waitingCallbacks.add(callback);
        if (!confirming) {
            startConfirmation();
        }
    }

    private void startConfirmation() {
        List<Runnable> callbacks = waitingCallbacks;
        waitingCallbacks = new ArrayList<>();
        confirming = !callbacks.isEmpty();
        if (confirming) {
            channel.confirmHighWatermark(_ -> {
                callbacks.forEach(Runnable::run);
                startConfirmation();
            });
        }
    }
}
