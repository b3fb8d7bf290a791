package io.tierlog.tiering.verify;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.AuditEvent;
import io.tierlog.objectformat.AuditObject;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Lists and reads the objects of a cluster's audit log, with the retries of {@link HistoryVerifier}. Thread-safe. */
public final class AuditObjectReader {
    /** Keys without their prefix, in the order of the events; {@code continuationToken} is null on the last page. */
    public record NamePage(List<String> names, @Nullable String continuationToken) {}

    private final HistoryVerifier verifier;
    private final String prefix;

    public AuditObjectReader(HistoryVerifier verifier, UUID clusterId) {
        this.verifier = verifier;
        this.prefix = AuditObject.formatPrefix(clusterId);
    }

    /** Lists the next objects that may have events in {@code [fromMs, toMs)}. */
    public CompletableFuture<NamePage> listObjects(long fromMs, long toMs, @Nullable String continuationToken) {
        return verifier.retryCall(() -> verifier.store.listObjects(prefix, continuationToken))
                .thenApply(page -> new NamePage(
                        page.objects().stream()
                                .map(object -> object.key().substring(prefix.length()))
                                .filter(name -> AuditObject.overlapsInterval(name, fromMs, toMs))
                                .toList(),
                        page.continuationToken()));
    }

    public CompletableFuture<List<AuditEvent>> readEvents(String name) {
        if (!AuditObject.overlapsInterval(name, 0, Long.MAX_VALUE)) {
            throw new RequestException(Errors.INVALID_REQUEST, "The field 'name' is not the name of an audit object");
        }
        String key = prefix + name;
        return verifier.retryCall(() -> verifier.store.getObject(key).thenCompose(content -> {
            try {
                return CompletableFuture.completedFuture(
                        AuditObject.decodeObject(key, content).events());
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
        }));
    }
}
