package io.tierlog.objectstore.s3;

import io.tierlog.common.config.NodeConfig;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/**
 * The location of a bucket and the timeout of calls to it.
 *
 * @param endpoint the URL of an S3-compatible service, addressed in path style; null for Amazon S3
 * @param region null to take the region from the AWS SDK's usual sources
 * @param baseTimeout the timeout of a call without a body; a body adds the time it takes at {@link
 *     #MIN_BYTES_PER_SECOND}
 */
public record S3Config(
        String bucket,
        @Nullable URI endpoint,
        @Nullable String region,
        AwsCredentialsProvider credentialsProvider,
        Duration baseTimeout) {
    public static final Duration DEFAULT_BASE_TIMEOUT = Duration.ofSeconds(15);

    /** The region that S3-compatible services assume unless they are configured otherwise. */
    public static final String DEFAULT_ENDPOINT_REGION = "us-east-1";

    /** Far below the rate of a healthy connection, so that transfers on a congested link still complete. */
    static final long MIN_BYTES_PER_SECOND = 256 << 10;

    /** Returns the configuration of a bucket at {@code endpoint} with fixed credentials. */
    public static S3Config createForEndpoint(URI endpoint, String bucket, String accessKeyId, String secretAccessKey) {
        return new S3Config(
                bucket,
                endpoint,
                DEFAULT_ENDPOINT_REGION,
                StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKeyId, secretAccessKey)),
                DEFAULT_BASE_TIMEOUT);
    }

    static S3Config createForNode(NodeConfig node, Map<String, String> environment) {
        String region = node.store().region();
        if (region == null && node.store().endpoint() != null) {
            // Without a region the SDK would query the instance metadata service, which only Amazon's machines have.
            region = environment.getOrDefault("AWS_REGION", DEFAULT_ENDPOINT_REGION);
        }
        return new S3Config(
                node.store().bucket(),
                node.store().endpoint(),
                region,
                DefaultCredentialsProvider.builder().build(),
                DEFAULT_BASE_TIMEOUT);
    }

    public S3Config withBaseTimeout(Duration timeout) {
        return new S3Config(bucket, endpoint, region, credentialsProvider, timeout);
    }

    Duration computeTimeout(long bodyBytes) {
        return baseTimeout.plusMillis(bodyBytes * 1000 / MIN_BYTES_PER_SECOND);
    }
}
