package io.tierlog.objectstore;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Listings that are small enough to be held whole. */
public final class ObjectListings {
    private ObjectListings() {}

    /** Returns every key with {@code prefix}, in key order. No call is retried. */
    public static CompletableFuture<List<String>> listKeys(ObjectStore store, String prefix) {
        return listRemainingKeys(store, prefix, null, new ArrayList<>());
    }

    private static CompletableFuture<List<String>> listRemainingKeys(
            ObjectStore store, String prefix, @Nullable String continuationToken, List<String> keys) {
        return store.listObjects(prefix, continuationToken).thenCompose(page -> {
            page.objects().forEach(object -> keys.add(object.key()));
            return page.continuationToken() == null
                    ? CompletableFuture.completedFuture(keys)
                    : listRemainingKeys(store, prefix, page.continuationToken(), keys);
        });
    }
}
