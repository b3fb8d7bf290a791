package io.tierlog.controller.bucket;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.FooterSearch;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectstore.ObjectListings;
import io.tierlog.objectstore.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds objects that were missing or unreadable at a restore and have been put back. Their keys are unknown, so each search lists every hash
 * prefix. Owned by the loop of one leadership.
 */
final class PlaceholderSearch {
    private static final Logger LOG = LoggerFactory.getLogger(PlaceholderSearch.class);
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(5);
    private static final Duration MAX_INTERVAL = Duration.ofSeconds(60);
    private static final int PARALLEL_LISTING_COUNT = 16;

    private record Placeholder(PartitionId partitionId, long startOffset) {}

    private final EventLoop loop;
    private final ObjectStore store;
    private final BucketJobs.Host host;
    private Duration interval = MIN_INTERVAL;

    PlaceholderSearch(EventLoop loop, ObjectStore store, BucketJobs.Host host) {
        this.loop = loop;
        this.store = store;
        this.host = host;
    }

    void start() {
        if (host.getImage().restoreState() != null) {
            startRound();
        }
    }

    private void startRound() {
        List<Placeholder> placeholders = new ArrayList<>();
        host.getImage()
                .forEachPartition((partitionId, partition) -> partition.remoteLog().segments().stream()
                        .filter(entry ->
                                !entry.hasFooter() && !partition.remoteLog().isDiscarded(entry))
                        .forEach(entry -> placeholders.add(new Placeholder(partitionId, entry.startOffset()))));
        interval = placeholders.isEmpty()
                ? MIN_INTERVAL
                : Collections.min(List.of(interval.plus(MIN_INTERVAL), MAX_INTERVAL));
        searchNextPlaceholder(placeholders.iterator());
    }

    private void searchNextPlaceholder(Iterator<Placeholder> placeholders) {
        if (!placeholders.hasNext()) {
            loop.schedule(interval, this::startRound);
            return;
        }
        Placeholder placeholder = placeholders.next();
        MetadataImage image = host.getImage();
        Iterator<String> prefixes = ObjectKeys.listOffsetPrefixes(
                        image.clusterId(), placeholder.partitionId(), placeholder.startOffset())
                .iterator();
        CompletableFuture<?>[] searches = new CompletableFuture<?>[PARALLEL_LISTING_COUNT];
        Arrays.setAll(searches, _ -> searchPrefixes(placeholder.partitionId(), prefixes));
        loop.handleCompletion(CompletableFuture.allOf(searches), _ -> searchNextPlaceholder(placeholders), error -> {
            LOG.debug("The search for {} has failed: {}", placeholder, error.toString());
            searchNextPlaceholder(placeholders);
        });
    }

    private CompletableFuture<Void> searchPrefixes(PartitionId partitionId, Iterator<String> prefixes) {
        if (!prefixes.hasNext()) {
            return CompletableFuture.allOf();
        }
        return Futures.completeOn(
                        loop,
                        ObjectListings.listObjects(
                                store, prefixes.next(), object -> object.key().endsWith(".segment")))
                .thenCompose(objects -> {
                    objects.forEach(object -> inspectObject(partitionId, object));
                    return searchPrefixes(partitionId, prefixes);
                });
    }

    private void inspectObject(PartitionId partitionId, ObjectStore.ObjectSummary object) {
        loop.handleCompletion(
                FooterSearch.readFooter(new StoreReader(store), object.key(), object.sizeBytes()),
                footer -> {
                    RemoteSegment segment = footer.createEntry(0);
                    host.proposeDecision(entry -> entry.replacePlaceholder(partitionId, segment), () -> {});
                },
                error -> LOG.debug("key={} is still unreadable: {}", object.key(), error.toString()));
    }
}
