package io.tierlog.objectstore.s3;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
 * Signs the SDK's requests with {@code scheme}, and further transfers like the SDK's last successful one of their method. So the SDK's rules choose
 * their endpoint, their addressing style and the scope of their signature. Thread-safe.
 */
final class TemplateSigner implements AuthScheme<AwsCredentialsIdentity>, HttpSigner<AwsCredentialsIdentity> {

    private static final String USER_AGENT_HEADER = "User-Agent";
    private static final ThreadLocal<SignRequest<AwsCredentialsIdentity>> LAST_REQUEST = new ThreadLocal<>();

    /** {@code request} has no query, and its path lacks the key. */
    private record Template(SignRequest<AwsCredentialsIdentity> parameters, SdkHttpRequest request) {}

    private final AuthScheme<AwsCredentialsIdentity> scheme;
    private final HttpSigner<AwsCredentialsIdentity> signer;
    private final AwsCredentialsProvider credentialsProvider;

    private final Map<SdkHttpMethod, Template> templates = new ConcurrentHashMap<>();

    TemplateSigner(AuthScheme<AwsCredentialsIdentity> scheme, AwsCredentialsProvider credentialsProvider) {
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
        LAST_REQUEST.set((SignRequest<AwsCredentialsIdentity>) request);
        return signer.sign(request);
    }

    @Override
    public CompletableFuture<AsyncSignedRequest> signAsync(AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
        return signer.signAsync(request);
    }

    /** Takes the transfer of {@code key} that the calling thread has just completed as the template, if this scheme has signed it. */
    void adoptLastRequest(String key) {
        SignRequest<AwsCredentialsIdentity> parameters = LAST_REQUEST.get();
        LAST_REQUEST.remove();
        String encodedKey = SdkHttpUtils.urlEncodeIgnoreSlashes(key);
        if (parameters == null || !parameters.request().encodedPath().endsWith("/" + encodedKey)) {

            return;
        }
        SdkHttpRequest original = parameters.request();
        String path = original.encodedPath();
        SdkHttpRequest.Builder request = original.toBuilder()
                .encodedPath(path.substring(0, path.length() - encodedKey.length()))
                .clearQueryParameters()
                .clearHeaders();
        original.firstMatchingHeader(USER_AGENT_HEADER).ifPresent(agent -> request.putHeader(USER_AGENT_HEADER, agent));
        templates.put(
                original.method(),
                new Template(parameters.toBuilder().payload(null).build(), request.build()));
    }

    /** Returns a request with the protocol, host and port of the transfers with {@code method}, or null before the SDK has completed one. */
    @Nullable
    SdkHttpRequest findEndpoint(SdkHttpMethod method) {
        Template template = templates.get(method);
        return template == null ? null : template.request();
    }

    /** Returns the signed headers of {@code request}, after {@link #findEndpoint} has returned an endpoint for it. */
    HttpRequest createRequest(DirectRequest request) {
        Template template = Objects.requireNonNull(templates.get(request.getMethod()));
        SdkHttpRequest.Builder unsigned = template.request().toBuilder()
                .encodedPath(template.request().encodedPath() + SdkHttpUtils.urlEncodeIgnoreSlashes(request.getKey()));
        request.addParameters(unsigned);
        SdkHttpRequest signed = signer.sign(template.parameters().toBuilder()
                        .request(unsigned.build())
                        .identity(credentialsProvider.resolveCredentials())
                        .build())
                .request();
        HttpRequest headers = new DefaultHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.valueOf(signed.method().name()),
                signed.encodedPath()
                        + signed.encodedQueryParameters()
                                .map(query -> "?" + query)
                                .orElse(""));
        signed.forEachHeader(headers.headers()::add);
        return headers;
    }
}
