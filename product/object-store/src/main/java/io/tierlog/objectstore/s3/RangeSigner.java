package io.tierlog.objectstore.s3;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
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
 * Signs the SDK's requests with {@code scheme}, and further ranged GETs like the SDK's last successful one. So the SDK's rules choose
 * their endpoint, their addressing style and the scope of their signature. Thread-safe.
 */
final class RangeSigner implements AuthScheme<AwsCredentialsIdentity>, HttpSigner<AwsCredentialsIdentity> {
    private static final String RANGE_HEADER = "Range";
    private static final String USER_AGENT_HEADER = "User-Agent";

    /** {@code request} has no range, and its path lacks the key. */
    private record Template(SignRequest<AwsCredentialsIdentity> parameters, SdkHttpRequest request) {}

    private final AuthScheme<AwsCredentialsIdentity> scheme;
    private final HttpSigner<AwsCredentialsIdentity> signer;
    private final AwsCredentialsProvider credentialsProvider;
    private final ThreadLocal<SignRequest<AwsCredentialsIdentity>> lastRangeRequest = new ThreadLocal<>();
    private volatile @Nullable Template template;

    RangeSigner(AuthScheme<AwsCredentialsIdentity> scheme, AwsCredentialsProvider credentialsProvider) {
        this.scheme = scheme;
        this.signer = scheme.signer();
        this.credentialsProvider = credentialsProvider;
    }

    @Override
    public String schemeId() {
        return scheme.schemeId();
    }

    @Override
    public IdentityProvider<AwsCredentialsIdentity> identityProvider(IdentityProviders providers) {
        return scheme.identityProvider(providers);
    }

    @Override
    public HttpSigner<AwsCredentialsIdentity> signer() {
        return this;
    }

    @Override
    @SuppressWarnings("unchecked") // A request is immutable, so it is covariant in its identity.
    public SignedRequest sign(SignRequest<? extends AwsCredentialsIdentity> request) {
        if (request.request().method() == SdkHttpMethod.GET
                && request.request().firstMatchingHeader(RANGE_HEADER).isPresent()) {
            lastRangeRequest.set((SignRequest<AwsCredentialsIdentity>) request);
        }
        return signer.sign(request);
    }

    @Override
    public CompletableFuture<AsyncSignedRequest> signAsync(AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
        return signer.signAsync(request);
    }

    /** Takes the ranged GET of {@code key} that the calling thread has just completed as the template, if this scheme has signed it. */
    void adoptLastRequest(String key) {
        SignRequest<AwsCredentialsIdentity> parameters = lastRangeRequest.get();
        lastRangeRequest.remove();
        String encodedKey = SdkHttpUtils.urlEncodeIgnoreSlashes(key);
        if (parameters == null
                || parameters.request().numRawQueryParameters() > 0
                || !parameters.request().encodedPath().endsWith("/" + encodedKey)) {
            return;
        }
        SdkHttpRequest original = parameters.request();
        String path = original.encodedPath();
        SdkHttpRequest.Builder request = original.toBuilder()
                .encodedPath(path.substring(0, path.length() - encodedKey.length()))
                .clearHeaders();
        original.firstMatchingHeader(USER_AGENT_HEADER).ifPresent(agent -> request.putHeader(USER_AGENT_HEADER, agent));
        template = new Template(parameters, request.build());
    }

    /** Returns a request with the protocol, host and port of the ranged GETs, or null before the SDK has completed one. */
    @Nullable
    SdkHttpRequest findEndpoint() {
        Template current = template;
        return current == null ? null : current.request();
    }

    /** Returns the request for {@code download}, after {@link #findEndpoint} has returned an endpoint. */
    HttpRequest createRequest(RangeDownload download) {
        Template current = Objects.requireNonNull(template);
        SdkHttpRequest unsigned = current.request().toBuilder()
                .encodedPath(current.request().encodedPath() + SdkHttpUtils.urlEncodeIgnoreSlashes(download.getKey()))
                .putHeader(RANGE_HEADER, download.getRangeHeader())
                .build();
        SdkHttpRequest signed = signer.sign(current.parameters().toBuilder()
                        .request(unsigned)
                        .identity(credentialsProvider.resolveCredentials())
                        .build())
                .request();
        HttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.GET, signed.encodedPath(), Unpooled.EMPTY_BUFFER);
        signed.forEachHeader(request.headers()::add);
        return request;
    }
}
