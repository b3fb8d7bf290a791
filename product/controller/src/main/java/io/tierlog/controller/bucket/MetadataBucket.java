package io.tierlog.controller.bucket;

import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.decision.Restoration;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The metadata in the bucket: {@code metadata/<clusterId>/snapshot_<generation>_<index>} and {@code
 * metadata/<clusterId>/generation_<generation>}. The key alone orders snapshots, so a late PUT cannot make an older one
 * look newest. Generation 0 has no claim. Thread-safe; no call is retried.
 */
public final class MetadataBucket {
    /** The prefix of every key of this class. */
    public static final String KEY_PREFIX = "metadata/";

    private static final Pattern KEY_PATTERN = Pattern.compile(KEY_PREFIX
            + "([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})/(?:generation_(\\d{9})|snapshot_(\\d{9})_(\\d{18}))");
    private static final BlobFormat SNAPSHOT_FORMAT = new BlobFormat("Metadata snapshot", 0x544C4D53, 1);
    private static final BlobFormat CLAIM_FORMAT = new BlobFormat("Generation claim", 0x544C4743, 1);

    /** Identifies the snapshot of the image at {@code index}. */
    public record SnapshotId(UUID clusterId, int generation, long index) {
        public static SnapshotId fromImage(MetadataImage image) {
            return new SnapshotId(
                    image.clusterId(), image.generation(), image.position().index());
        }

        public String formatKey() {
            return String.format(Locale.ROOT, "%s%s/snapshot_%09d_%018d", KEY_PREFIX, clusterId, generation, index);
        }
    }

    /**
     * What the bucket holds for one cluster.
     *
     * @param generation the highest that is claimed or has a snapshot
     * @param snapshots oldest first
     */
    public record ClusterListing(int generation, List<SnapshotId> snapshots) {}

    private final ObjectStore store;

    public MetadataBucket(ObjectStore store) {
        this.store = store;
    }

    /** Returns the ids of the clusters that have metadata in the bucket, in key order. */
    public CompletableFuture<List<UUID>> listClusterIds() {
        return listKeys(KEY_PREFIX, null, new ArrayList<>())
                .thenApply(keys -> keys.stream()
                        .map(key -> UUID.fromString(key.group(1)))
                        .distinct()
                        .toList());
    }

    public CompletableFuture<ClusterListing> listCluster(UUID clusterId) {
        return listKeys(KEY_PREFIX + clusterId + "/", null, new ArrayList<>()).thenApply(keys -> {
            int generation = 0;
            List<SnapshotId> snapshots = new ArrayList<>();
            for (MatchResult key : keys) {
                boolean isClaim = key.group(2) != null;
                int keyGeneration = Integer.parseInt(key.group(isClaim ? 2 : 3));
                generation = Math.max(generation, keyGeneration);
                if (!isClaim) {
                    snapshots.add(new SnapshotId(clusterId, keyGeneration, Long.parseLong(key.group(4))));
                }
            }
            return new ClusterListing(generation, List.copyOf(snapshots));
        });
    }

    /** Reads and verifies one snapshot; damage fails the future with {@link CorruptDataException}. */
    public CompletableFuture<MetadataImage> loadSnapshot(SnapshotId id) {
        return store.getObject(id.formatKey()).thenApply(content -> {
            try {
                MetadataImage image = MetadataCodec.decodeSnapshot(
                        SNAPSHOT_FORMAT.decode(content, id.formatKey()).payload());
                if (!SnapshotId.fromImage(image).equals(id)) {
                    throw new CorruptDataException(
                            "Object %s holds the snapshot %s".formatted(id.formatKey(), SnapshotId.fromImage(image)));
                }
                return image;
            } catch (IOException e) {
                throw new CompletionException(e);
            }
        });
    }

    /** Loads the newest snapshot. It never falls back to an older one, which may refer to deleted objects. */
    public CompletableFuture<MetadataImage> loadNewestSnapshot(UUID clusterId) {
        return listCluster(clusterId)
                .thenCompose(listing -> listing.snapshots().isEmpty()
                        ? CompletableFuture.failedFuture(
                                new IOException("The bucket holds no metadata snapshot of clusterId=" + clusterId))
                        : loadSnapshot(listing.snapshots().getLast()));
    }

    /**
     * Claims the next generation with a conditional PUT, and returns it. Controllers of earlier generations halt at their
     * next listing. A restore claims first and loads the newest snapshot afterwards, which then covers all that they delete.
     */
    public CompletableFuture<Integer> claimGeneration(UUID clusterId) {
        return listCluster(clusterId)
                .thenCompose(listing -> claimFirstFreeGeneration(clusterId, listing.generation() + 1));
    }

    static byte[] encodeSnapshot(MetadataImage image) {
        return SNAPSHOT_FORMAT.encode(MetadataCodec.encodeSnapshot(image));
    }

    private CompletableFuture<Integer> claimFirstFreeGeneration(UUID clusterId, int generation) {
        if (generation > Restoration.MAX_GENERATION) {
            return CompletableFuture.failedFuture(new IOException(
                    "clusterId=%s has used all %d generations".formatted(clusterId, Restoration.MAX_GENERATION)));
        }
        String key = String.format(Locale.ROOT, "%s%s/generation_%09d", KEY_PREFIX, clusterId, generation);
        return store.putObjectIfAbsent(key, ByteBuffer.wrap(CLAIM_FORMAT.encode(new byte[0])))
                .thenCompose(isClaimed -> isClaimed
                        ? CompletableFuture.completedFuture(generation)
                        : claimFirstFreeGeneration(clusterId, generation + 1));
    }

    private CompletableFuture<List<MatchResult>> listKeys(
            String prefix, @Nullable String continuationToken, List<MatchResult> keys) {
        return store.listObjects(prefix, continuationToken).thenCompose(page -> {
            page.objects().stream()
                    .map(object -> KEY_PATTERN.matcher(object.key()))
                    .filter(Matcher::matches)
                    .forEach(keys::add);
            return page.continuationToken() == null
                    ? CompletableFuture.completedFuture(keys)
                    : listKeys(prefix, page.continuationToken(), keys);
        });
    }
}
