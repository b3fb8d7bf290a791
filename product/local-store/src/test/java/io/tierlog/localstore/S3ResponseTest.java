package io.tierlog.localstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tierlog.common.Metrics;
import io.tierlog.objectstore.BucketCheck;
import io.tierlog.objectstore.ObjectStore.MultipartUpload;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import io.tierlog.objectstore.s3.S3Config;
import io.tierlog.objectstore.s3.S3ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The S3 client on responses that S3 documents, or that a proxy may send, but that no local store produces. */
class S3ResponseTest {
    private static final MultipartUpload UPLOAD = new MultipartUpload("key", "upload");

    private record Response(int status, String body) {}

    private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
    private final List<String> requestUris = new CopyOnWriteArrayList<>();
    private volatile boolean sendsEntityTag = true;
    private HttpServer server;
    private S3ObjectStore store;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                requestUris.add(exchange.getRequestURI().toString());
                Response response = responses.remove();
                byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
                if (exchange.getRequestMethod().equals("PUT") && sendsEntityTag) {
                    exchange.getResponseHeaders().add("ETag", "tag");
                }
                exchange.sendResponseHeaders(response.status(), body.length == 0 ? -1 : body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        store = new S3ObjectStore(S3Config.createForEndpoint(endpoint, "bucket", "id", "secret"), new Metrics());
    }

    @AfterEach
    void stopServer() {
        store.close();
        server.stop(0);
    }

    @Test
    void takesNoEmptyResponseForAResult() {
        assertFailure(200, "", () -> store.listMultipartUploads("key"), Reason.UNAVAILABLE);
        assertFailure(200, "", () -> store.listObjects("", null), Reason.UNAVAILABLE);
        assertFailure(200, "", () -> store.createMultipartUpload("key"), Reason.UNAVAILABLE);
        assertFailure(200, "", () -> store.completeMultipartUpload(UPLOAD, List.of()), Reason.UNAVAILABLE);
        responses.add(new Response(200, ""));
        assertThat(store.deleteObjects(List.of("key")).join()).containsExactly("key");
    }

    @Test
    void failsAPutWhoseResponseHasNoEntityTag() {
        sendsEntityTag = false;
        for (String body : List.of("", "<Error><Code>InternalError</Code></Error>")) {
            assertFailure(200, body, () -> store.putObject("key", ByteBuffer.allocate(1)), Reason.UNAVAILABLE);
            assertFailure(200, body, () -> store.putObjectIfAbsent("key", ByteBuffer.allocate(1)), Reason.UNAVAILABLE);
        }
    }

    @Test
    void skipsEmptyTruncatedPages() {
        String emptyPage =
                "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken></ListBucketResult>";
        responses.add(new Response(200, emptyPage));
        responses.add(
                new Response(
                        200,
                        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>key</Key><Size>7</Size></Contents></ListBucketResult>"));
        assertThat(store.listObjects("key", null).join().objects()).containsExactly(new ObjectSummary("key", 7));
        assertThat(requestUris.getLast()).contains("continuation-token=next");

        assertFailure(200, emptyPage, () -> store.listObjects("key", "next"), Reason.UNAVAILABLE);
        assertThat(requestUris).hasSize(3);
    }

    @Test
    void failsOnInvalidXmlAndOnAPageWithoutItsMarker() {
        assertFailure(
                200,
                "<ListBucketResult><IsTruncated>false</IsTruncated><Conte",
                () -> store.listObjects("", null),
                Reason.UNAVAILABLE);
        assertFailure(
                200,
                "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
                () -> store.listObjects("", null),
                Reason.UNAVAILABLE);
        assertFailure(
                200,
                formatUploadPage("key", "<IsTruncated>true</IsTruncated>"),
                store::listAllMultipartUploads,
                Reason.UNAVAILABLE);
        assertThat(requestUris).hasSize(3);
    }

    @Test
    void followsTheMarkersOfMultipartUploads() {
        responses.add(
                new Response(
                        200,
                        formatUploadPage(
                                "key",
                                "<IsTruncated>true</IsTruncated><NextKeyMarker>key</NextKeyMarker><NextUploadIdMarker>upload</NextUploadIdMarker>")));
        responses.add(new Response(200, formatUploadPage("key2", "<IsTruncated>false</IsTruncated>")));

        assertThat(store.listAllMultipartUploads().join())
                .containsExactly(UPLOAD, new MultipartUpload("key2", "upload"));
        assertThat(requestUris.getLast()).contains("key-marker=key", "upload-id-marker=upload");
    }

    @Test
    void takesOnlyS3sErrorCodeForAMissingObject() {
        assertFailure(404, "<Error><Code>NoSuchKey</Code></Error>", () -> store.getObject("key"), Reason.NOT_FOUND);
        assertFailure(404, "<html><body>No route</body></html>", () -> store.getObject("key"), Reason.UNAVAILABLE);
    }

    @Test
    void reportsASkewedRequestTimeAsAClockProblem() {
        responses.add(new Response(403, "<Error><Code>RequestTimeTooSkewed</Code></Error>"));

        assertThat(BucketCheck.findProblems(store, "node"))
                .singleElement()
                .asString()
                .contains("clock", "RequestTimeTooSkewed")
                .doesNotContain("credentials");
    }

    @Test
    void findsNoAbsenceInA404WithoutS3sErrorCode() {
        assertFailure(404, "", () -> store.findObjectSize("key"), Reason.UNAVAILABLE);
    }

    @Test
    void reportsARefusedHeaderAsUnsupported() {
        responses.add(new Response(501, "<Error><Code>NotImplemented</Code></Error>"));

        assertThat(BucketCheck.findProblems(store, "node"))
                .extracting(BucketCheck.Problem::severity)
                .containsExactly(BucketCheck.Severity.UNSUPPORTED);
    }

    @Test
    void takesOnly412ForALostConditionalWrite() {
        responses.add(new Response(412, "<Error><Code>PreconditionFailed</Code></Error>"));
        assertThat(store.putObjectIfAbsent("key", ByteBuffer.allocate(1)).join())
                .isFalse();
        assertFailure(
                409,
                "<Error><Code>ConditionalRequestConflict</Code></Error>",
                () -> store.putObjectIfAbsent("key", ByteBuffer.allocate(1)),
                Reason.UNAVAILABLE);
    }

    @Test
    void leavesTheRetryOfAnErrorResponseToTheCaller() {
        assertFailure(503, "<Error><Code>SlowDown</Code></Error>", () -> store.getObject("key"), Reason.THROTTLED);
        assertFailure(
                500, "<Error><Code>InternalError</Code></Error>", () -> store.getObject("key"), Reason.UNAVAILABLE);
        assertFailure(
                200,
                "<Error><Code>SlowDown</Code></Error>",
                () -> store.completeMultipartUpload(UPLOAD, List.of()),
                Reason.THROTTLED);
        assertThat(requestUris).hasSize(3);
    }

    /** The server of this test neither checks nor returns checksums. */
    @Test
    void uploadsToAStoreThatIgnoresChecksums() {
        responses.add(new Response(200, ""));
        store.putObject("key", ByteBuffer.allocate(100)).join();
        responses.add(new Response(200, ""));
        var part = store.uploadPart(UPLOAD, 1, ByteBuffer.allocate(100)).join();
        responses.add(
                new Response(200, "<CompleteMultipartUploadResult><ETag>tag</ETag></CompleteMultipartUploadResult>"));
        store.completeMultipartUpload(UPLOAD, List.of(part)).join();
        assertThat(requestUris).hasSize(3);
    }

    @Test
    void returnsEachKeyWithoutAPositiveResult() {
        responses.add(new Response(200, """
                <DeleteResult>
                  <Deleted><Key>deleted</Key></Deleted>
                  <Error><Key>denied</Key><Code>AccessDenied</Code></Error>
                  <Error><Key>missing</Key><Code>NoSuchKey</Code></Error>
                </DeleteResult>
                """));

        assertThat(store.deleteObjects(List.of("deleted", "denied", "missing", "omitted"))
                        .join())
                .containsExactly("denied", "omitted");
    }

    private static String formatUploadPage(String key, String pagingFields) {
        return "<ListMultipartUploadsResult>%s<Upload><Key>%s</Key><UploadId>upload</UploadId></Upload></ListMultipartUploadsResult>"
                .formatted(pagingFields, key);
    }

    private void assertFailure(int status, String body, Supplier<CompletableFuture<?>> call, Reason expectedReason) {
        responses.add(new Response(status, body));
        assertThatThrownBy(() -> call.get().join())
                .cause()
                .isInstanceOfSatisfying(
                        ObjectStoreException.class,
                        failure -> assertThat(failure.getReason()).isEqualTo(expectedReason));
    }
}
