package io.tierlog.objectstore.s3;

import java.net.SocketException;
import java.time.Duration;
import org.apache.hc.core5.http.NoHttpResponseException;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.StandardRetryStrategy;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Builds the AWS SDK client. */
public final class S3Clients {
    /** Above the sum of the callers' own limits, so that an upload never waits for a connection behind cold reads. */
    private static final int MAX_CONNECTIONS = 2048;

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    /** Shorter than the idle timeouts of the services (20 s on Amazon S3), so that pooled connections are open. */
    private static final Duration MAX_CONNECTION_IDLE_TIME = Duration.ofSeconds(10);

    private S3Clients() {}

    public static S3Client createClient(S3Config config) {
        S3ClientBuilder builder = S3Client.builder()
                .credentialsProvider(config.credentialsProvider())
                .httpClientBuilder(Apache5HttpClient.builder()
                        .maxConnections(MAX_CONNECTIONS)
                        .connectionTimeout(CONNECT_TIMEOUT)
                        .connectionMaxIdleTime(MAX_CONNECTION_IDLE_TIME)
                        .socketTimeout(config.baseTimeout().multipliedBy(2)))
                // Uploads carry a precomputed CRC32C, and the object format has its own checksums for ranged reads.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                // Older S3-compatible services refuse DeleteObjects without Content-MD5.
                .addPlugin(LegacyMd5Plugin.create())
                .putAuthScheme(new ChecksummedPayloadAuthScheme())
                .overrideConfiguration(override -> override.retryStrategy(createRetryStrategy()));
        if (config.endpoint() != null) {
            builder.endpointOverride(config.endpoint()).forcePathStyle(true);
        }
        if (config.region() != null) {
            builder.region(Region.of(config.region()));
        }
        return builder.build();
    }

    /** Retries once, and only on a closed connection. Every other failure goes to the caller, which owns the backoff. */
    private static StandardRetryStrategy createRetryStrategy() {
        return StandardRetryStrategy.builder()
                .useClientDefaults(false)
                .maxAttempts(2)
                .circuitBreakerEnabled(false)
                .backoffStrategy(BackoffStrategy.retryImmediately())
                .throttlingBackoffStrategy(BackoffStrategy.retryImmediately())
                .retryOnExceptionOrCauseInstanceOf(NoHttpResponseException.class)
                .retryOnExceptionOrCauseInstanceOf(SocketException.class)
                .build();
    }
}
