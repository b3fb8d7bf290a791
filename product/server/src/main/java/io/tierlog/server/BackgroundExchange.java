package io.tierlog.server;

import io.tierlog.common.io.EventLoop;
import io.tierlog.server.network.BufferRecords;
import io.tierlog.server.network.ClientConnection;
import io.tierlog.server.network.Exchange;
import io.tierlog.server.network.ResponseWriter;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/** A request that {@link BackgroundRequests} answers. */
final class BackgroundExchange extends Exchange {
    private final EventLoop loop;
    private final CompletableFuture<BackgroundRequests.Response> result;
    private BackgroundRequests.@Nullable Response response;

    BackgroundExchange(
            ClientConnection connection, EventLoop loop, CompletableFuture<BackgroundRequests.Response> result) {
        super(connection);
        this.loop = loop;
        this.result = result;
    }

    @Override
    protected void start() {
        loop.handleCompletion(
                result,
                value -> {
                    response = value;
                    markComplete();
                },
                failure -> {
                    closeConnection((RuntimeException) failure);
                    markComplete();
                });
    }

    @Override
    protected void writeResponse(ResponseWriter writer) {
        if (response != null) {
            RequestHeader header = response.header();
            writer.beginFrame(header.correlationId(), header.apiKey().responseHeaderVersion(header.apiVersion()) >= 1);
            writer.writeRecords(new BufferRecords(response.body()));
            writer.endFrame();
        }
    }
}
