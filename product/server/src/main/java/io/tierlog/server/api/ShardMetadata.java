package io.tierlog.server.api;

import io.tierlog.broker.LogService;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.network.ClientConnection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The cluster's metadata as applied on one event loop, and the calls that confirm or change it. Called on that
 * event loop; its futures complete there too, so their dependent stages may call {@link LogService}.
 */
public final class ShardMetadata {
    private static final Duration CONFIRMATION_RETRY_DELAY = Duration.ofMillis(100);

    private final int brokerId;
    private final EventLoop loop;
    private final Supplier<MetadataImage> imageSupplier;
    private final ControllerClient controller;
    private final Clock clock;
    private final ImageRefresher imageRefresher;

    public ShardMetadata(
            int brokerId,
            EventLoop loop,
            Supplier<MetadataImage> imageSupplier,
            ControllerClient controller,
            Clock clock) {
        this.brokerId = brokerId;
        this.loop = loop;
        this.imageSupplier = imageSupplier;
        this.controller = controller;
        this.clock = clock;
        this.imageRefresher = new ImageRefresher(loop, controller);
    }

    public int getBrokerId() {
        return brokerId;
    }

    public EventLoop getEventLoop() {
        return loop;
    }

    public MetadataImage getImage() {
        return imageSupplier.get();
    }

    /** Returns an image with everything that was committed before the call, or a possibly older one if the controller is unavailable. */
    public CompletableFuture<MetadataImage> refreshImage() {
        return imageRefresher.refreshImage().thenApply(_ -> getImage());
    }

    /** Returns the current image if {@code isSufficient} accepts it, and otherwise {@link #refreshImage}. */
    public CompletableFuture<MetadataImage> refreshImageUnless(Predicate<MetadataImage> isSufficient) {
        MetadataImage image = getImage();
        return isSufficient.test(image) ? CompletableFuture.completedFuture(image) : refreshImage();
    }

    /** Returns an image with everything that was committed before the call, or fails like {@link #callController}. */
    public CompletableFuture<MetadataImage> confirmImage() {
        return callController(new ControllerRequest.ReadBarrier()).thenApply(_ -> getImage());
    }

    /** Completes with the arrival of the running request of {@code connection} after {@link ClientConnection#probeClient}. */
    public CompletableFuture<ChangeOrigin.Arrival> probeClient(ClientConnection connection) {
        CompletableFuture<ChangeOrigin.Arrival> result = new CompletableFuture<>();
        loop.handleCompletion(
                connection.probeClient(),
                // Cluster time is never faster than the monotonic clock, so the difference is a lower bound too.
                arrivalNanos -> result.complete(new ChangeOrigin.Arrival(
                        connection.getAcceptNanos(),
                        getImage().clusterTimeMs()
                                - TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - arrivalNanos),
                        arrivalNanos)),
                result::completeExceptionally);
        return result;
    }

    public RequestDeadline createDeadline(int timeoutMs) {
        return new RequestDeadline(clock, timeoutMs);
    }

    /** Like {@link #confirmImage()}, but waits for a controller until {@code deadline}, and no longer. */
    public CompletableFuture<MetadataImage> confirmImage(RequestDeadline deadline) {
        CompletableFuture<MetadataImage> result = new CompletableFuture<>();
        Timer timer = loop.schedule(
                deadline.getRemainingNanos(),
                () -> result.completeExceptionally(deadline.createRefusal("the change was not attempted")));
        repeatConfirmation(result, timer);
        return result;
    }

    private void repeatConfirmation(CompletableFuture<MetadataImage> result, Timer timer) {
        if (!result.isDone()) {
            loop.handleCompletion(
                    confirmImage(),
                    image -> {
                        timer.cancel();
                        result.complete(image);
                    },
                    _ -> loop.schedule(CONFIRMATION_RETRY_DELAY, () -> repeatConfirmation(result, timer)));
        }
    }

    /**
     * Sends {@code request} after {@link #confirmImage}. A controller failure is detected only after a timeout, and a change that is sent
     * to it has an unknown outcome; this way, the change waits for the successor.
     */
    public <R> CompletableFuture<R> callConfirmedController(ControllerRequest<R> request) {
        return confirmImage().thenCompose(_ -> callController(request));
    }

    /** Sends {@code request}. The future fails with {@link RequestException}: REQUEST_TIMED_OUT if the outcome is unknown. */
    public <R> CompletableFuture<R> callController(ControllerRequest<R> request) {
        CompletableFuture<R> result = new CompletableFuture<>();
        getEventLoop()
                .handleCompletion(
                        controller.sendRequest(request),
                        result::complete,
                        failure -> result.completeExceptionally(Failures.convertToRefusal(failure)));
        return result;
    }
}
