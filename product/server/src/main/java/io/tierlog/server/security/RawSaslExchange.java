package io.tierlog.server.security;

import io.tierlog.server.network.ClientConnection;
import io.tierlog.server.network.Exchange;
import io.tierlog.server.network.ResponseWriter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One SASL message after SaslHandshake version 0, which has no request header and cannot report an error. */
final class RawSaslExchange extends Exchange {
    private final Supplier<CompletableFuture<SaslAuthenticateResponseData>> step;
    private byte @Nullable [] response;

    /** The future of {@code step} completes on the shard. */
    RawSaslExchange(ClientConnection connection, Supplier<CompletableFuture<SaslAuthenticateResponseData>> step) {
        super(connection);
        this.step = step;
    }

    @Override
    protected void start() {
        step.get().thenAccept(result -> {
            response = result.errorCode() == Errors.NONE.code() ? result.authBytes() : null;
            markComplete();
        });
    }

    @Override
    protected void writeResponse(ResponseWriter writer) {
        if (response == null) {
            getConnection().close();
        } else {
            writer.writeRawFrame(response);
        }
    }
}
