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
        return listKeysAfter(store, prefix, null);
    }

    /** Like {@link #listKeys}, for the keys above {@code startAfterKey}. */
    public static CompletableFuture<List<String>> listKeysAfter(
            ObjectStore store, String prefix, @Nullable String startAfterKey) {
        return listObjectsAfter(store, prefix, startAfterKey)
                .thenApply(objects ->
                        objects.stream().map(ObjectSummary::key).sorted().toList());
    }

    /** Like {@link #listKeysAfter}, with the sizes. */
    public static CompletableFuture<List<ObjectSummary>> listObjectsAfter(
            ObjectStore store, String prefix, @Nullable String startAfterKey) {
        return listRemainingObjects(store, prefix, startAfterKey, _ -> true, null, new ArrayList<>());
    }

    /** Returns the objects with {@code prefix} that satisfy {@code filter}, in key order. No call is retried. */
    public static CompletableFuture<List<ObjectSummary>> listObjects(
            ObjectStore store, String prefix, Predicate<ObjectSummary> filter) {
        return listRemainingObjects(store, prefix, null, filter, null, new ArrayList<>());
    }

    private static CompletableFuture<List<ObjectSummary>> listRemainingObjects(
            ObjectStore store,
            String prefix,
            @Nullable String startAfterKey,
            Predicate<ObjectSummary> filter,
            @Nullable String continuationToken,
            List<ObjectSummary> objects) {
        return store.listObjectsAfter(prefix, startAfterKey, continuationToken).thenCompose(page -> {
            page.objects().stream().filter(filter).forEach(objects::add);
            return page.continuationToken() == null
                    ? CompletableFuture.completedFuture(objects)
                    : listRemainingObjects(store, prefix, startAfterKey, filter, page.continuationToken(), objects);
        });
    }
}
