package io.tierlog.server.api;

import io.tierlog.broker.LogService;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * What the request handlers of one shard use. Called on that shard; its futures complete there too, so their dependent
 * stages may call {@link LogService}.
 */
public final class ShardServices {
    private final BrokerServices broker;
    private final LogService logService;
    private final ImageRefresher imageRefresher;

    public ShardServices(BrokerServices broker, LogService logService) {
        this.broker = broker;
        this.logService = logService;
        this.imageRefresher = new ImageRefresher(logService.getEventLoop(), broker.controller());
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
        return logService.getEventLoop();
    }

    public MetadataImage getImage() {
        return logService.getImage();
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
