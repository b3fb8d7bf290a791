package io.tierlog.objectstore;

import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Listings that are small enough to be held whole. */
public final class ObjectListings {
    private ObjectListings() {}

    /** Returns every key with {@code prefix}, in key order. No call is retried. */
    public static CompletableFuture<List<String>> listKeys(ObjectStore store, String prefix) {
        return listObjects(store, prefix, _ -> true)
                .thenApply(objects ->
                        objects.stream().map(ObjectSummary::key).sorted().toList());
    }

    /** Returns the objects with {@code prefix} that satisfy {@code filter}, in key order. No call is retried. */
    public static CompletableFuture<List<ObjectSummary>> listObjects(
            ObjectStore store, String prefix, Predicate<ObjectSummary> filter) {
        return listRemainingObjects(store, prefix, filter, null, new ArrayList<>());
    }

    private static CompletableFuture<List<ObjectSummary>> listRemainingObjects(
            ObjectStore store,
            String prefix,
            Predicate<ObjectSummary> filter,
            @Nullable String continuationToken,
            List<ObjectSummary> objects) {
        return store.listObjects(prefix, continuationToken).thenCompose(page -> {
            page.objects().stream().filter(filter).forEach(objects::add);
            return page.continuationToken() == null
                    ? CompletableFuture.completedFuture(objects)
                    : listRemainingObjects(store, prefix, filter, page.continuationToken(), objects);
        });
    }
}
