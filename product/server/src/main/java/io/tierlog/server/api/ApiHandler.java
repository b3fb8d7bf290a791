package io.tierlog.server.api;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;

/** Answers one request type. Each shard has its own instance, which is called on that shard. */
@FunctionalInterface
public interface ApiHandler<Q extends AbstractRequest> {
    /**
     * Returns the response, which may complete on any thread. A {@link RequestException}, thrown or as the future's
     * failure, becomes the request type's error response.
     */
    CompletableFuture<? extends ApiMessage> handleRequest(RequestContext context, Q request);
}
