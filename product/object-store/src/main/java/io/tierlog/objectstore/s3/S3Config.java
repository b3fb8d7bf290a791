package io.tierlog.objectstore.s3;

import io.tierlog.common.config.NodeConfig;
import io.tierlog.objectstore.UploadPacer;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/**
 * The location of a bucket and the timeout of calls to it.
 *
 * @param baseTimeout the timeout of a call without a body; a body adds the time it takes at {@link
 *     #MIN_BYTES_PER_SECOND}
 * @param maxConnections further calls wait for a connection
 */
public record S3Config(
        NodeConfig.Store store, AwsCredentialsProvider credentialsProvider, Duration baseTimeout, int maxConnections) {
    /** Above the sum of the callers' own limits, so that an upload never waits for a connection behind cold reads. */
    public static final int DEFAULT_MAX_CONNECTIONS = 2048;

    private static final Duration DEFAULT_BASE_TIMEOUT = Duration.ofSeconds(15);

    /** The region that S3-compatible services assume unless they are configured otherwise. */
    public static final String DEFAULT_ENDPOINT_REGION = "us-east-1";

    /** Far below the rate of a healthy connection, so that transfers on a congested link still complete. */
    static final long MIN_BYTES_PER_SECOND = UploadPacer.MIN_BYTES_PER_SECOND;

    public S3Config(NodeConfig.Store store, AwsCredentialsProvider credentialsProvider) {
        this(store, credentialsProvider, DEFAULT_BASE_TIMEOUT, DEFAULT_MAX_CONNECTIONS);
    }

    /** Returns the configuration of a bucket at {@code endpoint} with fixed credentials. */
    public static S3Config createForEndpoint(URI endpoint, String bucket, String accessKeyId, String secretAccessKey) {
        return new S3Config(
                new NodeConfig.Store(bucket, endpoint, DEFAULT_ENDPOINT_REGION, null, null, NodeConfig.StoreApi.S3),
                StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKeyId, secretAccessKey)));
    }

    static S3Config createForNode(NodeConfig.Store settings, Map<String, String> environment, int maxConnections) {
        // Without a region the SDK would query the instance metadata service, which only Amazon's machines have.
        NodeConfig.Store store = settings.endpoint() == null
                ? settings
                : settings.withDefaultRegion(environment.getOrDefault("AWS_REGION", DEFAULT_ENDPOINT_REGION));
        // A refresh inside a call would delay the acknowledgements that wait for that call.
        return new S3Config(
                store,
                DefaultCredentialsProvider.builder()
                        .asyncCredentialUpdateEnabled(true)
                        .build(),
                DEFAULT_BASE_TIMEOUT,
                maxConnections);
    }

    public S3Config withBaseTimeout(Duration timeout) {
        return new S3Config(store, credentialsProvider, timeout, maxConnections);
    }

    /** Returns the part of {@code maxConnections} that belongs to the {@link DirectClient} of the downloads. */
    int getMaxDownloadConnections() {
        return maxConnections / 4;
    }

    /** Returns the part of {@code maxConnections} that belongs to each of the two {@link DirectClient}s of the uploads. */
    int getMaxUploadConnections() {
        return maxConnections / 16;
    }

    int getMaxSdkConnections() {
        return maxConnections - getMaxDownloadConnections() - 2 * getMaxUploadConnections();
    }

    Duration getSocketTimeout() {
        return baseTimeout.multipliedBy(2);
    }

    Duration computeTimeout(long bodyBytes) {
        return baseTimeout.plusMillis(bodyBytes * 1000 / MIN_BYTES_PER_SECOND);
    }
}
