package io.tierlog.server.api;

import io.tierlog.broker.LogService;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What the request handlers of one shard use. Called on that shard; its futures complete there too, so their dependent
 * stages may call {@link LogService}.
 */
public final class ShardServices {
    private static final Duration CONFIRMATION_RETRY_DELAY = Duration.ofMillis(100);

    private final BrokerServices broker;
    private final LogService logService;
    private final EventLoop loop;
    private final Supplier<MetadataImage> imageSupplier;
    private final ImageRefresher imageRefresher;

    public ShardServices(BrokerServices broker, LogService logService) {
        this(broker, logService, logService.getEventLoop(), logService::getImage);
    }

    /** Creates the services of a {@code loop} other than that of {@code logService}, on which no record is written or fetched. */
    public ShardServices(
            BrokerServices broker, LogService logService, EventLoop loop, Supplier<MetadataImage> imageSupplier) {
        this.loop = loop;
        this.imageSupplier = imageSupplier;
        this.broker = broker;
        this.logService = logService;
        this.imageRefresher = new ImageRefresher(loop, broker.controller());
    }

    public BrokerServices getBroker() {
        return broker;
    }

    public int getBrokerId() {
        return broker.config().nodeId();
    }

    public boolean requiresAuthentication() {
        return broker.security().listener().policy() != null;
    }

    public LogService getLogService() {
        return logService;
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

    public RequestDeadline createDeadline(int timeoutMs) {
        return new RequestDeadline(broker.environment().clock(), timeoutMs);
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
     * Sends {@code request} after {@link #confirmImage}. A broker notices a failed controller late, and a change that is sent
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
                        broker.controller().sendRequest(request),
                        result::complete,
                        failure -> result.completeExceptionally(Failures.convertToRefusal(failure)));
        return result;
    }
}
