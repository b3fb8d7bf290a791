package io.tierlog.objectstore.s3;

import io.tierlog.common.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import javax.net.ssl.TrustManagerFactory;
import org.apache.hc.core5.http.NoHttpResponseException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.TlsTrustManagersProvider;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.auth.spi.scheme.AuthScheme;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.StandardRetryStrategy;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Builds the AWS SDK client. */
public final class S3Clients {

    static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    /** Shorter than the idle timeouts of the services (20 s on Amazon S3), so that pooled connections are open. */
    static final Duration MAX_CONNECTION_IDLE_TIME = Duration.ofSeconds(10);

    /** A new connection resolves the endpoint again, so busy connections spread over its addresses. */
    static final Duration MAX_CONNECTION_AGE = Duration.ofMinutes(5);

    private S3Clients() {}

    public static S3Client createClient(S3Config config) {
        return createClient(
                config,
                createAuthScheme(config),
                loadTrustManagers(config.store().caFile()),
                config.getSocketTimeout());
    }

    static AuthScheme<AwsCredentialsIdentity> createAuthScheme(S3Config config) {
        return switch (config.store().api()) {
            case S3 -> new ChecksummedPayloadAuthScheme();
            case GCS -> new GoogleAuthScheme();
        };
    }

    /** Creates a client; {@code trustManagers} is null for the JVM's trusted authorities, and a zero {@code socketTimeout} is unlimited. */
    static S3Client createClient(
            S3Config config,
            AuthScheme<AwsCredentialsIdentity> authScheme,
            @Nullable TlsTrustManagersProvider trustManagers,
            Duration socketTimeout) {
        S3ClientBuilder builder = S3Client.builder()
                .credentialsProvider(config.credentialsProvider())
                .httpClientBuilder(Apache5HttpClient.builder()
                        .maxConnections(config.getMaxSdkConnections())
                        .tlsTrustManagersProvider(trustManagers)
                        .connectionTimeout(CONNECT_TIMEOUT)
                        .connectionMaxIdleTime(MAX_CONNECTION_IDLE_TIME)
                        .connectionTimeToLive(MAX_CONNECTION_AGE)
                        .socketTimeout(socketTimeout))
                // Uploads carry a precomputed CRC32C, and the object format has its own checksums for ranged reads.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                // Older S3-compatible services refuse DeleteObjects without Content-MD5.
                .addPlugin(LegacyMd5Plugin.create())
                .putAuthScheme(authScheme)
                .overrideConfiguration(override -> override.retryStrategy(createRetryStrategy()));
        if (config.store().endpoint() != null) {
            builder.endpointOverride(config.store().endpoint()).forcePathStyle(true);
        }
        if (config.store().region() != null) {
            builder.region(Region.of(config.store().region()));
        }
        return builder.build();
    }

    /** Reads {@code store.ca.file}, or throws {@link ConfigException}. */
    static @Nullable TlsTrustManagersProvider loadTrustManagers(@Nullable Path caFile) {
        if (caFile == null) {
            return null;
        }
        try (InputStream input = Files.newInputStream(caFile)) {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
            }
            if (authorities.size() == 0) {
                throw new CertificateException("The file holds no certificate");
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(authorities);
            return factory::getTrustManagers;
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigException(
                    "Invalid setting store.ca.file=%s: expected PEM certificates (%s)".formatted(caFile, e), e);
        }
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
