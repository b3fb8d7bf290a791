package io.tierlog.server.group;

import io.tierlog.coordinator.state.CommitSender;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ResponseCollector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs a request that names several groups, each of which has its own result. */
final class GroupRequests {
    /** Creates the result of a refused entry. */
    @FunctionalInterface
    interface RefusalEncoder<E, R> {
        R encodeRefusal(E entry, short errorCode, String message);
    }

    /** Small, because the result for one group can have thousands of members or offsets. */
    private static final int BATCH_SIZE = 16;

    private GroupRequests() {}

    static CommitSender createSender(RequestContext context) {
        return new CommitSender(context.header().clientId(), null, context.connectionNanos());
    }

    /** Returns the results in the order of {@code entries}. */
    static <E, R> CompletableFuture<List<R>> runForEach(
            RequestContext context,
            List<E> entries,
            Function<E, CompletableFuture<R>> operation,
            RefusalEncoder<E, R> refusalEncoder) {
        ResponseCollector collector = new ResponseCollector(context.loop(), BATCH_SIZE);
        List<CompletableFuture<R>> results = new ArrayList<>();
        for (E entry : entries) {
            CompletableFuture<R> result = new CompletableFuture<>();
            results.add(result);
            collector.addOperation(
                    () -> operation.apply(entry),
                    result::complete,
                    (code, message) -> result.complete(refusalEncoder.encodeRefusal(entry, code, message)));
        }
        return collector
                .completeWith(results)
                .thenApply(
                        _ -> results.stream().map(CompletableFuture::resultNow).toList());
    }
}
