package io.tierlog.tiering.retention;

import io.tierlog.common.Backoff;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.read.ColdReads;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The one manifest page that a part of a replica's tiering is working on. Owned by the shard's event loop. */
final class LoadedPage {
    private final ColdReads coldReads;
    private final TieringInputs replica;
    private final RetryPolicy retryPolicy;
    private final Backoff backoff;
    private @Nullable UUID pageId;
    private List<RemoteSegment> entries = List.of();
    private @Nullable UUID damagedPageId;
    private boolean loading;

    LoadedPage(RetryPolicy retryPolicy, ColdReads coldReads, TieringInputs replica) {
        this.coldReads = coldReads;
        this.replica = replica;
        this.retryPolicy = retryPolicy;
        this.backoff = retryPolicy.createBackoff();
    }

    /** Returns the entries of {@code page}, or null; then an evaluation follows the load or its backoff. */
    @Nullable
    List<RemoteSegment> findEntries(PageReference page) {
        if (page.pageId().equals(pageId)) {
            return entries;
        }
        if (!loading) {
            loading = true;
            EventLoop loop = replica.getEventLoop();
            loop.handleCompletion(
                    coldReads.loadPage(replica.getChain(), page),
                    loadedEntries -> {
                        pageId = page.pageId();
                        entries = loadedEntries;
                        damagedPageId = null;
                        backoff.reset();
                        finishLoad();
                    },
                    error -> {
                        if (StoreHealth.indicatesDamage(error)) {
                            damagedPageId = page.pageId();
                        }
                        retryPolicy.recordFailure("The load of a manifest page", replica.getPartitionId(), error);
                        loop.schedule(backoff.computeNextDelay(), this::finishLoad);
                    });
        }
        return null;
    }

    /** Returns whether a load has found {@code page} missing or corrupt, and none has succeeded since. */
    boolean isDamaged(PageReference page) {
        return page.pageId().equals(damagedPageId);
    }

    void discardEntries() {
        pageId = null;
        entries = List.of();
    }

    private void finishLoad() {
        loading = false;
        replica.requestEvaluation();
    }
}
