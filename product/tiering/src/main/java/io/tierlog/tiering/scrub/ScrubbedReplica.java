package io.tierlog.tiering.scrub;

import io.tierlog.tiering.context.ReplicaContext;

/** A replica that the scrubber checks. Owned by the shard's event loop. */
public interface ScrubbedReplica extends ReplicaContext {
    ReplicaScrubber getScrubber();
}
