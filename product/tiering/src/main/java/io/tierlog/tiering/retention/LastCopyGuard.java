package io.tierlog.tiering.retention;

import io.tierlog.metadata.RemoteSegment;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.RetainedCopies;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.health.StoreHealth;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps eviction from destroying a local segment whose object is damaged. Owned by the shard's event loop. */
public final class LastCopyGuard {
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final TieringInputs replica;
    private final StoreHealth storeHealth;
    private final RetainedCopies retainedCopies;
    private final RetryPolicy retryPolicy;
    private @Nullable LocalSegment retainedSegment;
    private boolean isCopying;

    public LastCopyGuard(
            TieringInputs replica, StoreHealth storeHealth, RetainedCopies retainedCopies, RetryPolicy retryPolicy) {
        this.replica = replica;
        this.storeHealth = storeHealth;
        this.retainedCopies = retainedCopies;
        this.retryPolicy = retryPolicy;
    }

    /** Returns whether the metadata has damage of the object, or this broker has seen damage that it has not recorded yet. */
    boolean isObjectDamaged(RemoteSegment entry) {
        List<String> damagedKeys = storeHealth.getDamagedObjects();
        return replica.getRemoteLog().hasDamage(entry.startOffset(), entry.endOffset())
                || (!damagedKeys.isEmpty()
                        && damagedKeys.contains(replica.getChain().formatSegmentKey(entry)));
    }

    /** Returns whether {@code retained/} has a copy of {@code segment}. Otherwise it starts one, and requests an evaluation afterwards. */
    boolean retainSegment(LocalSegment segment) {
        if (!isCopying && !segment.equals(retainedSegment)) {
            isCopying = true;
            replica.getEventLoop()
                    .handleCompletion(
                            retainedCopies.retainSegments(replica.getLog(), List.of(segment)),
                            _ -> {
                                retainedSegment = segment;
                                finishCopy();
                            },
                            error -> {
                                retryPolicy.recordFailure("Retaining a segment", replica.getPartitionId(), error);
                                replica.getEventLoop().schedule(RETRY_INTERVAL, this::finishCopy);
                            });
        }
        return segment.equals(retainedSegment);
    }

    private void finishCopy() {
        isCopying = false;
        replica.requestEvaluation();
    }
}
