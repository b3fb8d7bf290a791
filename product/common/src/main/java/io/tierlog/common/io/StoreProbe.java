package io.tierlog.common.io;

import io.tierlog.common.StoreAccess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Measures whether one node can write to the store. All nodes send the same empty PUT, so that their results are comparable: a
 * store that is down or slow for all of them shows no difference. Owned by {@code loop}.
 */
public final class StoreProbe {
    public static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

    /** After a common outage, every node has a success before any has this many. */
    private static final int REQUIRED_TICK_COUNT = 4;

    private final EventLoop loop;
    private final Supplier<CompletableFuture<?>> call;
    private boolean probing;
    private boolean hasSucceeded;

    /** The consecutive ticks with a successful call. */
    private int successTickCount;

    /** The consecutive ticks without one. */
    private int failureTickCount;

    public StoreProbe(EventLoop loop, Supplier<CompletableFuture<?>> call) {
        this.loop = loop;
        this.call = call;
    }

    /** Called once per {@link #TICK_INTERVAL}. Sends a probe if {@code isRequired}, and from then on until one succeeds. */
    public void onTick(boolean isRequired) {
        successTickCount = probing && hasSucceeded ? Math.min(successTickCount + 1, REQUIRED_TICK_COUNT) : 0;
        failureTickCount = probing && !hasSucceeded ? Math.min(failureTickCount + 1, REQUIRED_TICK_COUNT) : 0;
        hasSucceeded = false;
        probing = isRequired || failureTickCount > 0;
        if (probing) {
            loop.handleCompletion(call.get(), _ -> hasSucceeded = true, _ -> {});
        }
    }

    public StoreAccess getAccess() {
        if (successTickCount == REQUIRED_TICK_COUNT) {
            return StoreAccess.AVAILABLE;
        }
        return failureTickCount == REQUIRED_TICK_COUNT ? StoreAccess.FAILING : StoreAccess.UNKNOWN;
    }
}
