package io.tierlog.tiering.scrub;

import io.tierlog.tiering.context.TieringInputs;

/** A replica that the scrubber checks. Owned by the shard's event loop. */
public interface ScrubbedReplica extends TieringInputs {
    ReplicaScrubber getScrubber();
}
