package io.tierlog.server.operator;

import io.tierlog.common.RequestException;
import io.tierlog.link.LinkService;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.api.ShardMetadata;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Answers the operator requests about links, on one shard. */
record LinkOperations(ShardMetadata metadata, LinkService links, ChangeOrigin origin) {
    CompletableFuture<?> createLink(OperatorRequest.CreateLink request) {
        LinkService.Options options = new LinkService.Options(
                requireField("name", request.name()),
                requireField("sourceBootstrapServers", request.sourceBootstrapServers()),
                Objects.requireNonNullElse(request.clientSettings(), Map.of()),
                requireField("topicPattern", request.topicPattern()),
                request.maxBytesPerSecond(),
                request.ageFromTimestamps(),
                request.replace());
        return runConfirmed(() -> links.createLink(options, origin).thenApply(OperatorRequest.CreateLink.Result::new));
    }

    CompletableFuture<?> deleteLink(OperatorRequest.DeleteLink request) {
        String name = requireField("name", request.name());
        return runConfirmed(() -> {
            metadata.getImage().requireLink(name);
            return metadata.callController(new ControllerRequest.DeleteLink(name).withOrigin(origin))
                    .thenApply(_ -> true);
        });
    }

    CompletableFuture<?> describeLinks(OperatorRequest.DescribeLinks request) {
        return metadata.refreshImage().thenCompose(_ -> links.describeLinks(request.name()));
    }

    CompletableFuture<?> promoteLink(OperatorRequest.PromoteLink request) {
        String name = requireField("name", request.name());
        return runConfirmed(() -> links.promoteTopics(name, request.topic(), origin));
    }

    CompletableFuture<?> reverseLink(OperatorRequest.ReverseLink request) {
        String name = requireField("name", request.name());
        return runConfirmed(() -> links.reverseTopics(name, request.topic(), origin));
    }

    private <T> CompletableFuture<T> runConfirmed(Supplier<CompletableFuture<T>> operation) {
        return metadata.confirmImage().thenCompose(_ -> operation.get());
    }

    private static String requireField(String field, @Nullable String value) {
        if (value == null) {
            throw new RequestException(Errors.INVALID_REQUEST, "The request requires the field '%s'".formatted(field));
        }
        return value;
    }
}
