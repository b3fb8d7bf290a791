package io.tierlog.kafkapeer;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.log.remote.storage.LogSegmentData;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata.CustomMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteResourceNotFoundException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Kafka's tiered-storage plug-in for S3. A segment is one data object and one index object. The index object is a
 * sequence of (type ordinal, size, bytes), and lasts only as long as one benchmark run. Thread-safe.
 */
public final class S3RemoteStorageManager implements RemoteStorageManager {
    private static final int MAX_CONNECTION_COUNT = 256;

    private record Store(S3Client client, String bucket, ChunkCache cache) {}

    private volatile @Nullable Store configuredStore;

    @Override
    public void configure(Map<String, ?> settings) {
        S3Client client = S3Client.builder()
                .endpointOverride(URI.create(String.valueOf(settings.get("endpoint"))))
                .region(Region.US_EAST_1)
                .credentialsProvider(EnvironmentVariableCredentialsProvider.create())
                .forcePathStyle(true)
                .httpClientBuilder(Apache5HttpClient.builder().maxConnections(MAX_CONNECTION_COUNT))
                .build();
        String bucket = String.valueOf(settings.get("bucket"));
        configuredStore = new Store(client, bucket, new ChunkCache(client, bucket));
    }

    @Override
    public Optional<CustomMetadata> copyLogSegmentData(RemoteLogSegmentMetadata segment, LogSegmentData data)
            throws RemoteStorageException {
        Store store = getStore();
        try {
            store.client()
                    .putObject(
                            request -> request.bucket(store.bucket()).key(getDataKey(segment)),
                            RequestBody.fromFile(data.logSegment()));
            store.client()
                    .putObject(
                            request -> request.bucket(store.bucket()).key(getIndexKey(segment)),
                            RequestBody.fromBytes(encodeIndexes(data)));
            return Optional.empty();
        } catch (IOException | SdkException e) {
            throw new RemoteStorageException("Cannot upload key=" + getDataKey(segment), e);
        }
    }

    @Override
    public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int startPosition) {
        return fetchLogSegment(segment, startPosition, segment.segmentSizeInBytes() - 1);
    }

    /** {@code endPosition} is inclusive. */
    @Override
    public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int startPosition, int endPosition) {
        int size = segment.segmentSizeInBytes();
        return getStore()
                .cache()
                .openStream(getDataKey(segment), size, startPosition, Math.min(size - 1, endPosition) + 1);
    }

    @Override
    public InputStream fetchIndex(RemoteLogSegmentMetadata segment, IndexType type) throws RemoteStorageException {
        ByteBuffer indexes;
        try {
            indexes = ByteBuffer.wrap(getStore().cache().readObject(getIndexKey(segment)));
        } catch (IOException e) {
            throw new RemoteStorageException("Cannot download key=" + getIndexKey(segment), e);
        }
        while (indexes.hasRemaining()) {
            int ordinal = indexes.get();
            int size = indexes.getInt();
            if (ordinal == type.ordinal()) {
                return new ByteArrayInputStream(indexes.array(), indexes.position(), size);
            }
            indexes.position(indexes.position() + size);
        }
        throw new RemoteResourceNotFoundException(
                "key=%s has no index of type=%s".formatted(getIndexKey(segment), type));
    }

    @Override
    public void deleteLogSegmentData(RemoteLogSegmentMetadata segment) throws RemoteStorageException {
        Store store = getStore();
        try {
            store.client()
                    .deleteObject(request -> request.bucket(store.bucket()).key(getDataKey(segment)));
            store.client()
                    .deleteObject(request -> request.bucket(store.bucket()).key(getIndexKey(segment)));
        } catch (SdkException e) {
            throw new RemoteStorageException("Cannot delete key=" + getDataKey(segment), e);
        }
    }

    @Override
    public void close() {
        Store store = configuredStore;
        if (store != null) {
            store.client().close();
        }
    }

    private Store getStore() {
        return Objects.requireNonNull(configuredStore, "configure has not been called");
    }

    private static byte[] encodeIndexes(LogSegmentData data) throws IOException {
        Map<IndexType, byte[]> indexes = new EnumMap<>(IndexType.class);
        indexes.put(IndexType.OFFSET, Files.readAllBytes(data.offsetIndex()));
        indexes.put(IndexType.TIMESTAMP, Files.readAllBytes(data.timeIndex()));
        indexes.put(IndexType.PRODUCER_SNAPSHOT, Files.readAllBytes(data.producerSnapshotIndex()));
        indexes.put(IndexType.LEADER_EPOCH, Utils.toArray(data.leaderEpochIndex()));
        if (data.transactionIndex().isPresent()) {
            indexes.put(
                    IndexType.TRANSACTION,
                    Files.readAllBytes(data.transactionIndex().get()));
        }
        ByteBuffer encoded = ByteBuffer.allocate(indexes.values().stream()
                .mapToInt(index -> Byte.BYTES + Integer.BYTES + index.length)
                .sum());
        indexes.forEach((type, index) ->
                encoded.put((byte) type.ordinal()).putInt(index.length).put(index));
        return encoded.array();
    }

    private static String getDataKey(RemoteLogSegmentMetadata segment) {
        return getKeyPrefix(segment) + ".log";
    }

    private static String getIndexKey(RemoteLogSegmentMetadata segment) {
        return getKeyPrefix(segment) + ".indexes";
    }

    private static String getKeyPrefix(RemoteLogSegmentMetadata segment) {
        return segment.topicIdPartition().topicPartition() + "/" + segment.startOffset() + "-"
                + segment.remoteLogSegmentId().id();
    }
}
