package io.tierlog.systemtests.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tierlog.common.format.Checksums;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A model of the XML API of Google Cloud Storage on loopback, in front of an S3 service. From that API's documentation: {@code
 * If-None-Match} applies only to reads, {@code x-goog-if-generation-match: 0} makes a PUT conditional, {@code x-goog-hash} is
 * verified, a completed part has no checksum, and the V4 signature covers every {@code x-goog-} header. From its users' reports: a
 * request with both {@code x-amz-} and {@code x-goog-} headers is refused. AWS signatures are not verified.
 */
final class GoogleStoreModel implements AutoCloseable {
    private static final Pattern AUTHORIZATION = Pattern.compile(
            "GOOG4-HMAC-SHA256 Credential=[^/]+/(\\d{8}/[^/]+/storage/goog4_request), ?SignedHeaders=([^,]+), ?Signature=(\\w+)");

    private final URI backend;
    private final String secret;
    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 128);
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    GoogleStoreModel(URI backend, String secret) throws IOException {
        this.backend = backend;
        this.secret = secret;
        server.setExecutor(executor);
        server.createContext("/", exchange -> {
            try (exchange) {
                handleRequest(exchange);
            } catch (InterruptedException | GeneralSecurityException e) {
                throw new IOException(e);
            }
        });
        server.start();
    }

    URI getEndpoint() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
        client.shutdownNow();
    }

    private void handleRequest(HttpExchange exchange)
            throws IOException, InterruptedException, GeneralSecurityException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        Headers headers = exchange.getRequestHeaders();
        List<String> googleNames = listHeaderNames(headers, "x-goog-");
        boolean isNative = !googleNames.isEmpty();
        String hash = headers.getFirst("x-goog-hash");
        boolean isPost = exchange.getRequestMethod().equals("POST");
        if (isNative && !listHeaderNames(headers, "x-amz-").isEmpty()) {
            sendError(exchange, 400, "ExcessHeaderValues");
        } else if (isNative && !hasValidSignature(exchange, googleNames)) {
            sendError(exchange, 403, "SignatureDoesNotMatch");
        } else if (hash != null && !hash.equals("crc32c=" + encodeChecksum(body))) {
            sendError(exchange, 400, "BadDigest");
        } else if (isNative && isPost && new String(body, UTF_8).contains("<Checksum")) {
            sendError(exchange, 400, "MalformedCompleteMultipartUploadRequest");
        } else {
            forwardRequest(exchange, body);
        }
    }

    private void forwardRequest(HttpExchange exchange, byte[] body) throws IOException, InterruptedException {
        Headers headers = exchange.getRequestHeaders();
        HttpRequest.Builder request = HttpRequest.newBuilder(backend.resolve(exchange.getRequestURI()))
                .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
        for (String name : List.of("Range", "Content-Type", "Content-MD5")) {
            headers.getOrDefault(name, List.of()).forEach(value -> request.header(name, value));
        }
        if ("0".equals(headers.getFirst("x-goog-if-generation-match"))) {
            request.header("If-None-Match", "*");
        }
        HttpResponse<byte[]> response = client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        for (String name : List.of("ETag", "Content-Range", "Content-Type")) {
            response.headers()
                    .firstValue(name)
                    .ifPresent(value -> exchange.getResponseHeaders().add(name, value));
        }
        sendResponse(exchange, response.statusCode(), response.body());
    }

    private boolean hasValidSignature(HttpExchange exchange, List<String> googleNames) throws GeneralSecurityException {
        Headers headers = exchange.getRequestHeaders();
        Matcher authorization = AUTHORIZATION.matcher(String.valueOf(headers.getFirst("Authorization")));
        if (!authorization.matches()) {
            return false;
        }
        List<String> signedNames = List.of(authorization.group(2).split(";"));
        StringBuilder request = new StringBuilder(
                exchange.getRequestMethod() + "\n" + exchange.getRequestURI().getRawPath() + "\n");
        request.append(Arrays.stream(Objects.toString(exchange.getRequestURI().getRawQuery(), "")
                        .split("&"))
                .map(parameter -> parameter.isEmpty() || parameter.contains("=") ? parameter : parameter + "=")
                .sorted()
                .collect(Collectors.joining("&", "", "\n")));
        signedNames.stream().sorted().forEach(name -> request.append(name + ":" + headers.getFirst(name) + "\n"));
        request.append("\n" + authorization.group(2) + "\n" + headers.getFirst("x-goog-content-sha256"));
        String stringToSign = "GOOG4-HMAC-SHA256\n%s\n%s\n%s"
                .formatted(
                        headers.getFirst("x-goog-date"),
                        authorization.group(1),
                        HexFormat.of()
                                .formatHex(MessageDigest.getInstance("SHA-256")
                                        .digest(request.toString().getBytes(UTF_8))));
        byte[] key = ("GOOG4" + secret).getBytes(UTF_8);
        for (String message : (authorization.group(1).replace('/', '|') + "|" + stringToSign).split("\\|")) {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(key, "HmacSHA256"));
            key = mac.doFinal(message.getBytes(UTF_8));
        }
        return signedNames.contains("host")
                && signedNames.containsAll(googleNames)
                && HexFormat.of().formatHex(key).equals(authorization.group(3));
    }

    private static List<String> listHeaderNames(Headers headers, String prefix) {
        return headers.keySet().stream()
                .map(name -> name.toLowerCase(Locale.ROOT))
                .filter(name -> name.startsWith(prefix))
                .toList();
    }

    private static String encodeChecksum(byte[] body) {
        return Base64.getEncoder()
                .encodeToString(ByteBuffer.allocate(4)
                        .putInt(Checksums.computeCrc32c(ByteBuffer.wrap(body)))
                        .array());
    }

    private static void sendError(HttpExchange exchange, int status, String code) throws IOException {
        sendResponse(
                exchange,
                status,
                "<Error><Code>%s</Code></Error>".formatted(code).getBytes(UTF_8));
    }

    private static void sendResponse(HttpExchange exchange, int status, byte[] body) throws IOException {
        exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
        exchange.getResponseBody().write(body);
    }
}
