package io.tierlog.controller.bucket;

import io.netty.buffer.ByteBufUtil;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.decision.Restoration;
import io.tierlog.objectformat.BucketHeartbeat;
import io.tierlog.objectformat.IncrementId;
import io.tierlog.objectformat.IncrementListing;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectformat.SnapshotId;
import io.tierlog.objectstore.ObjectListings;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls on the objects that {@link MetadataListing} and {@link IncrementListing} describe. Thread-safe; no call is retried. */
public final class MetadataBucket {
    /** The prefix of every key of this class. */
    public static final String KEY_PREFIX = MetadataListing.KEY_PREFIX;

    private static final BlobFormat CLAIM_FORMAT = new BlobFormat("Generation claim", 0x544C4743, 1);

    private final ObjectStore store;

    public MetadataBucket(ObjectStore store) {
        this.store = store;
    }

    /** Returns the ids of the clusters that have metadata in the bucket, in key order. */
    public CompletableFuture<List<UUID>> listClusterIds() {
        return ObjectListings.listKeys(store, KEY_PREFIX).thenApply(MetadataListing::parseClusterIds);
    }

    public CompletableFuture<MetadataListing> listCluster(UUID clusterId) {
        return ObjectListings.listKeys(store, MetadataListing.formatPrefix(clusterId))
                .thenApply(MetadataListing::parseKeys);
    }

    /**
     * Reads by key what a listing would show to the quorum of {@code generation}: its marker, the next claim, and the snapshot of the
     * pointer, which can be seconds behind. Returns nothing unless the marker and a pointer of that generation or a later one exist.
     */
    CompletableFuture<Optional<MetadataListing>> readWithoutListing(UUID clusterId, int generation, UUID bucketId) {
        CompletableFuture<OptionalLong> marker =
                store.findObjectSize(MetadataListing.formatMarkerKey(clusterId, bucketId));
        CompletableFuture<OptionalLong> claim =
                store.findObjectSize(MetadataListing.formatClaimKey(clusterId, generation + 1));
        CompletableFuture<SnapshotId> pointer = new StoreReader(store)
                .readObject(
                        MetadataListing.formatPointerKey(clusterId),
                        response -> SnapshotId.decodePointer(clusterId, ByteBufUtil.getBytes(response)));
        return CompletableFuture.allOf(marker, claim, pointer)
                .thenApply(_ -> Optional.of(pointer.resultNow())
                        .filter(snapshot -> marker.resultNow().isPresent() && snapshot.generation() >= generation)
                        .map(snapshot -> new MetadataListing(
                                Math.max(
                                        snapshot.generation(),
                                        claim.resultNow().isPresent() ? generation + 1 : generation),
                                List.of(snapshot),
                                List.of(bucketId),
                                List.of())));
    }

    CompletableFuture<Void> writePointer(SnapshotId id) {
        return store.putObject(MetadataListing.formatPointerKey(id.clusterId()), ByteBuffer.wrap(id.encodePointer()));
    }

    /** Reads and verifies one snapshot; damage fails the future with {@link CorruptDataException}. */
    public CompletableFuture<MetadataImage> loadSnapshot(SnapshotId id) {
        return new StoreReader(store)
                .readObject(id.formatKey(), response -> id.decodeSnapshot(ByteBufUtil.getBytes(response)));
    }

    /** Lists the increments that end at or after {@code snapshot}, or all if that is null. */
    public CompletableFuture<IncrementListing> listIncrements(UUID clusterId, @Nullable SnapshotId snapshot) {
        return ObjectListings.listKeysAfter(
                        store,
                        IncrementId.formatPrefix(clusterId),
                        snapshot == null ? null : IncrementId.formatStartKey(snapshot))
                .thenApply(IncrementListing::parseKeys);
    }

    /** Returns a listing with one copy of the increment that the pointer names, which can be seconds behind. */
    CompletableFuture<IncrementListing> readIncrementPointer(UUID clusterId) {
        return new StoreReader(store)
                .readObject(
                        IncrementId.formatPointerKey(clusterId),
                        response -> IncrementListing.parseKeys(
                                List.of(IncrementId.decodePointer(clusterId, ByteBufUtil.getBytes(response)))));
    }

    /** Returns the heartbeat of {@code generation}, which has no sample if the object does not exist. */
    public CompletableFuture<BucketHeartbeat> readHeartbeat(UUID clusterId, int generation) {
        String key = BucketHeartbeat.formatKey(clusterId, generation);
        return new StoreReader(store)
                .readObject(key, response -> BucketHeartbeat.decodeObject(ByteBufUtil.getBytes(response), key))
                .exceptionallyCompose(error -> ObjectStoreException.hasReason(
                                Futures.unwrapCause(error), ObjectStoreException.Reason.NOT_FOUND)
                        ? CompletableFuture.completedFuture(BucketHeartbeat.EMPTY)
                        : CompletableFuture.failedFuture(error));
    }

    CompletableFuture<Void> writeIncrementPointer(IncrementId id) {
        return store.putObject(IncrementId.formatPointerKey(id.clusterId()), ByteBuffer.wrap(id.encodePointer()));
    }

    /**
     * Claims the next generation with a conditional PUT, and returns it. Controllers of earlier generations halt at their
     * next listing. A restore claims first and loads the metadata afterwards, which then covers all that they delete.
     */
    public CompletableFuture<Integer> claimGeneration(UUID clusterId) {
        return claimGeneration(clusterId, 1);
    }

    /** Like {@link #claimGeneration(UUID)}, but skips the generations below {@code minGeneration}. */
    public CompletableFuture<Integer> claimGeneration(UUID clusterId, int minGeneration) {
        return listCluster(clusterId)
                .thenCompose(listing ->
                        claimFirstFreeGeneration(clusterId, Math.max(minGeneration, listing.generation() + 1)));
    }

    /** Returns false if {@code generation} was claimed already. */
    public CompletableFuture<Boolean> writeClaim(UUID clusterId, int generation) {
        return store.putObjectIfAbsent(
                MetadataListing.formatClaimKey(clusterId, generation),
                ByteBuffer.wrap(CLAIM_FORMAT.encode(new byte[0])));
    }

    CompletableFuture<Void> writeMarker(UUID clusterId, UUID bucketId) {
        return store.putObject(
                MetadataListing.formatMarkerKey(clusterId, bucketId),
                new BucketMarker(store.describeLocation()).encodeObject());
    }

    /** Writes a probe, of which only the key is read. */
    public CompletableFuture<Void> putEmptyObject(String key) {
        return store.putObject(key, ByteBuffer.allocate(0));
    }

    /** Writes an object, checks that the store returns it, and returns its size. */
    CompletableFuture<Integer> writeAndReadBack(String key, byte[] content) {
        return store.putObject(key, ByteBuffer.wrap(content))
                .thenCompose(_ -> store.getObject(key))
                .thenCompose(storedContent -> Arrays.equals(storedContent, content)
                        ? CompletableFuture.completedFuture(content.length)
                        : CompletableFuture.failedFuture(new CorruptDataException(
                                "The store returns other bytes than were written to key=" + key)));
    }

    private CompletableFuture<Integer> claimFirstFreeGeneration(UUID clusterId, int generation) {
        if (generation > Restoration.MAX_GENERATION) {
            return CompletableFuture.failedFuture(new IOException(
                    "clusterId=%s has used all %d generations".formatted(clusterId, Restoration.MAX_GENERATION)));
        }
        return writeClaim(clusterId, generation)
                .thenCompose(isClaimed -> isClaimed
                        ? CompletableFuture.completedFuture(generation)
                        : claimFirstFreeGeneration(clusterId, generation + 1));
    }
}
