package io.tierlog.objectstore.s3;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.scheme.AwsV4AuthScheme;
import software.amazon.awssdk.http.auth.spi.scheme.AuthScheme;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignRequest;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignedRequest;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.identity.spi.IdentityProviders;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Translates requests for the XML API of Google Cloud Storage, and signs them with an HMAC key. That store ignores {@code
 * If-None-Match} on a PUT, and refuses its own precondition beside the {@code x-amz-} headers that an AWS signature needs.
 */
final class GoogleAuthScheme implements AuthScheme<AwsCredentialsIdentity>, HttpSigner<AwsCredentialsIdentity> {
    private static final String ALGORITHM = "GOOG4-HMAC-SHA256";
    private static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";
    private static final String DATE_HEADER = "x-goog-date";
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** Replaces the scheme that the client selects for S3. */
    @Override
    public String schemeId() {
        return AwsV4AuthScheme.SCHEME_ID;
    }

    @Override
    public IdentityProvider<AwsCredentialsIdentity> identityProvider(IdentityProviders providers) {
        return providers.identityProvider(AwsCredentialsIdentity.class);
    }

    @Override
    public HttpSigner<AwsCredentialsIdentity> signer() {
        return this;
    }

    @Override
    public SignedRequest sign(SignRequest<? extends AwsCredentialsIdentity> request) {
        String time = TIME_FORMAT.format(Instant.now());
        SdkHttpRequest translated =
                translateHeaders(request.request()).putHeader(DATE_HEADER, time).build();
        return SignedRequest.builder()
                .request(translated.toBuilder()
                        .putHeader("Authorization", computeAuthorization(translated, time, request.identity()))
                        .build())
                .payload(request.payload().orElse(null))
                .build();
    }

    @Override
    public CompletableFuture<AsyncSignedRequest> signAsync(AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("The store client is synchronous"));
    }

    private static SdkHttpRequest.Builder translateHeaders(SdkHttpRequest request) {
        URI uri = request.getUri();
        SdkHttpRequest.Builder builder = request.toBuilder()
                .putHeader("Host", uri.getRawAuthority())
                .putHeader("x-goog-content-sha256", UNSIGNED_PAYLOAD);
        request.firstMatchingHeader("If-None-Match")
                .ifPresent(_ -> builder.removeHeader("If-None-Match").putHeader("x-goog-if-generation-match", "0"));
        request.firstMatchingHeader(ChecksummedPayloadAuthScheme.CHECKSUM_HEADER)
                .ifPresent(checksum -> builder.putHeader("x-goog-hash", "crc32c=" + checksum));
        request.forEachHeader((name, _) -> {
            if (name.toLowerCase(Locale.ROOT).startsWith("x-amz-")) {
                builder.removeHeader(name);
            }
        });
        return builder;
    }

    private static String computeAuthorization(SdkHttpRequest request, String time, AwsCredentialsIdentity identity) {
        SortedMap<String, String> headers = new TreeMap<>();
        request.forEachHeader((name, values) -> headers.put(name.toLowerCase(Locale.ROOT), String.join(",", values)));
        headers.keySet()
                .removeIf(name -> !name.startsWith("x-goog-") && !name.equals("host") && !name.equals("content-md5"));
        String headerNames = String.join(";", headers.keySet());
        String canonicalRequest = String.join(
                "\n",
                request.method().name(),
                request.encodedPath(),
                formatCanonicalQuery(request),
                headers.entrySet().stream()
                        .map(header -> header.getKey() + ":" + header.getValue() + "\n")
                        .collect(Collectors.joining()),
                headerNames,
                UNSIGNED_PAYLOAD);
        List<String> scopeParts = List.of(time.substring(0, time.indexOf('T')), "auto", "storage", "goog4_request");
        String scope = String.join("/", scopeParts);
        try {
            byte[] key = ("GOOG4" + identity.secretAccessKey()).getBytes(StandardCharsets.UTF_8);
            for (String part : scopeParts) {
                key = computeHmac(key, part);
            }
            byte[] digest =
                    MessageDigest.getInstance("SHA-256").digest(canonicalRequest.getBytes(StandardCharsets.UTF_8));
            byte[] signature = computeHmac(
                    key,
                    String.join("\n", ALGORITHM, time, scope, HexFormat.of().formatHex(digest)));
            return "%s Credential=%s/%s, SignedHeaders=%s, Signature=%s"
                    .formatted(
                            ALGORITHM,
                            identity.accessKeyId(),
                            scope,
                            headerNames,
                            HexFormat.of().formatHex(signature));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("The JVM lacks SHA-256 or HmacSHA256", e);
        }
    }

    private static String formatCanonicalQuery(SdkHttpRequest request) {
        return new TreeMap<>(SdkHttpUtils.encodeQueryParameters(request.rawQueryParameters()))
                .entrySet().stream()
                        .map(parameter -> parameter.getKey() + "="
                                + (parameter.getValue().isEmpty()
                                        ? ""
                                        : Objects.toString(parameter.getValue().getFirst(), "")))
                        .collect(Collectors.joining("&"));
    }

    private static byte[] computeHmac(byte[] key, String message) throws GeneralSecurityException {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
        return mac.doFinal(message.getBytes(StandardCharsets.UTF_8));
    }
}
