package io.tierlog.server.api;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shares read barriers among the requests of one shard, so that clients can neither overload the controller nor wait for
 * an unavailable one. Owned by the shard.
 */
final class ImageRefresher {
    private static final Duration MIN_INTERVAL = Duration.ofMillis(10);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final EventLoop loop;
    private final ControllerClient controller;

    /** The result of the barrier that has not been sent yet. */
    private @Nullable CompletableFuture<Boolean> nextResult;

    private boolean barrierActive;
    private boolean controllerResponsive = true;

    ImageRefresher(EventLoop loop, ControllerClient controller) {
        this.loop = loop;
        this.controller = controller;
    }

    /** Completes on the shard, with whether a barrier that was sent after this call has succeeded. */
    CompletableFuture<Boolean> refreshImage() {
        if (nextResult == null) {
            nextResult = new CompletableFuture<>();
        }
        CompletableFuture<Boolean> result = nextResult;
        if (!barrierActive) {
            sendNextBarrier();
        }
        return controllerResponsive ? result : CompletableFuture.completedFuture(false);
    }

    private void sendNextBarrier() {
        CompletableFuture<Boolean> result = nextResult;
        nextResult = null;
        barrierActive = result != null;
        if (result != null) {
            Timer timer = loop.schedule(TIMEOUT, () -> reportOutcome(result, false));
            Consumer<Boolean> finishBarrier = succeeded -> {
                timer.cancel();
                loop.schedule(MIN_INTERVAL, this::sendNextBarrier);
                reportOutcome(result, succeeded);
            };
            loop.handleCompletion(
                    controller.sendRequest(new ControllerRequest.ReadBarrier()),
                    _ -> finishBarrier.accept(true),
                    _ -> finishBarrier.accept(false));
        }
    }

    private void reportOutcome(CompletableFuture<Boolean> result, boolean succeeded) {
        controllerResponsive = succeeded;
        result.complete(succeeded);
        if (!succeeded && nextResult != null) {
            CompletableFuture<Boolean> abandonedResult = nextResult;
            nextResult = null;
            abandonedResult.complete(false);
        }
    }
}
