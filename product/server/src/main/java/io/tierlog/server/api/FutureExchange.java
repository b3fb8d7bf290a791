package io.tierlog.server.api;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.server.network.ClientConnection;
import io.tierlog.server.network.Exchange;
import io.tierlog.server.network.ResponseWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A request whose response body a future provides. */
public final class FutureExchange extends Exchange {
    private final EventLoop loop;
    private final int correlationId;
    private final boolean flexibleHeader;
    private final Supplier<CompletableFuture<Consumer<ResponseWriter>>> operation;
    private final Function<RequestException, Consumer<ResponseWriter>> refusalEncoder;
    private Consumer<ResponseWriter> body = _ -> {};

    /** Creates the exchange; {@code operation} and {@code refusalEncoder} provide the function that writes the body. */
    public FutureExchange(
            ClientConnection connection,
            EventLoop loop,
            int correlationId,
            boolean flexibleHeader,
            Supplier<CompletableFuture<Consumer<ResponseWriter>>> operation,
            Function<RequestException, Consumer<ResponseWriter>> refusalEncoder) {
        super(connection);
        this.loop = loop;
        this.correlationId = correlationId;
        this.flexibleHeader = flexibleHeader;
        this.operation = operation;
        this.refusalEncoder = refusalEncoder;
    }

    @Override
    protected void start() {
        try {
            CompletableFuture<Consumer<ResponseWriter>> result = operation.get();
            if (result.state() == Future.State.SUCCESS) {
                completeWith(result.resultNow());
            } else {
                loop.handleCompletion(result, this::completeWith, this::failWith);
            }
        } catch (RuntimeException e) {
            failWith(e);
        }
    }

    @Override
    protected void writeResponse(ResponseWriter writer) {
        writer.beginFrame(correlationId, flexibleHeader);
        body.accept(writer);
        writer.endFrame();
    }

    private void completeWith(Consumer<ResponseWriter> result) {
        body = result;
        markComplete();
    }

    private void failWith(Throwable failure) {
        RequestException refusal = Failures.convertToRefusal(failure);
        // Encoding is deferred to writeResponse, where an exception closes only this connection.
        completeWith(writer -> refusalEncoder.apply(refusal).accept(writer));
    }
}
