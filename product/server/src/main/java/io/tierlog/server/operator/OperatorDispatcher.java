package io.tierlog.server.operator;

import io.tierlog.common.io.Worker;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.server.api.FutureExchange;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.network.ClientConnection;
import io.tierlog.server.network.Exchange;
import io.tierlog.server.network.ResponseWriter;
import io.tierlog.server.security.AccessRules;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

/** Decodes and authorizes the operator requests of one shard, and encodes their results. */
public final class OperatorDispatcher {
    /** Answers an authorized request, on the shard. */
    public interface Handler {
        CompletableFuture<?> handleRequest(Permissions permissions, ChangeOrigin origin, OperatorRequest<?> request);
    }

    private final ShardMetadata metadata;
    private final Handler handler;
    private final Worker worker;
    private final boolean requiresAuthentication;

    public OperatorDispatcher(ShardMetadata metadata, Handler handler, Worker worker, boolean requiresAuthentication) {
        this.metadata = metadata;
        this.handler = handler;
        this.worker = worker;
        this.requiresAuthentication = requiresAuthentication;
    }

    /** Parses the header of an operator request; {@code request} is a heap copy of the frame. */
    public Exchange parseRequest(ClientConnection connection, Permissions permissions, ByteBuffer request) {
        RequestHeaderData header =
                new RequestHeaderData(new ByteBufferAccessor(request), OperatorProtocol.REQUEST_HEADER_VERSION);
        byte[] body = new byte[request.remaining()];
        request.get(body);
        return new FutureExchange(
                connection,
                metadata.getEventLoop(),
                header.correlationId(),
                false,
                // The description of a large cluster takes too long to encode on a shard.
                () -> handleRequest(connection, permissions, header.requestApiVersion(), body)
                        .thenCompose(result -> worker.submit(() -> createBody(OperatorProtocol.encodeResult(result)))),
                failure -> createBody(OperatorProtocol.encodeFailure(failure)));
    }

    private static Consumer<ResponseWriter> createBody(byte[] encoded) {
        return writer -> writer.writeByteArray(encoded);
    }

    private CompletableFuture<?> handleRequest(
            ClientConnection connection, Permissions permissions, short version, byte[] body) {
        OperatorRequest<?> request = OperatorProtocol.decodeRequest(version, body, operation -> {
            if (requiresAuthentication) {
                AccessRules.authorizeOperatorRequest(permissions, operation);
            }
        });
        Function<ChangeOrigin.@Nullable Arrival, CompletableFuture<?>> operation = arrival ->
                handler.handleRequest(permissions, new ChangeOrigin(permissions.getRequester(), arrival), request);
        return isChange(request)
                ? metadata.probeClient(connection).thenCompose(operation::apply)
                : operation.apply(null);
    }

    private static boolean isChange(OperatorRequest<?> request) {
        return switch (request) {
            case OperatorRequest.UndeleteTopic _,
                    OperatorRequest.PurgeTopic _,
                    OperatorRequest.CompletePurge _,
                    OperatorRequest.CreateHold _,
                    OperatorRequest.DeleteHold _,
                    OperatorRequest.CreateLink _,
                    OperatorRequest.DeleteLink _,
                    OperatorRequest.PromoteLink _,
                    OperatorRequest.ReverseLink _,
                    OperatorRequest.EnableDeletion _,
                    OperatorRequest.FinalizeUpgrade _,
                    OperatorRequest.SetBrokerDrained _,
                    OperatorRequest.MoveReplicas _,
                    OperatorRequest.UnregisterBroker _,
                    OperatorRequest.RecoverPartition _,
                    OperatorRequest.DiscardObject _,
                    OperatorRequest.DiscardTail _ -> true;
            case OperatorRequest.Flush flush -> flush.stopWrites();
            default -> false;
        };
    }
}
