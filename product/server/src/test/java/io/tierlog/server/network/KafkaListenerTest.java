package io.tierlog.server.network;

import static io.tierlog.server.network.ScriptedServer.waitUntil;
import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.config.ClusterSecret;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.server.network.ScriptedServer.Request;
import io.tierlog.simulatedio.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaListenerTest {
    private static final int PRODUCE = 0;
    private static final int OTHER = ApiKeys.CREATE_TOPICS.id;
    private static final int MAX_CONNECTIONS = 8;
    private static final int MAX_CONNECTION_REQUESTS = 4;
    private static final int BUDGET_BYTES = 2 << 20;
    private static final byte[] SMALL = {1, 2, 3};

    private final List<Socket> sockets = new ArrayList<>();
    private ScriptedServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = new ScriptedServer(createConfig(Duration.ofMinutes(10)));
    }

    @AfterEach
    void stopServer() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        server.close();
    }

    @Test
    void pipelinesProduceRequestsAndRespondsInOrder() throws Exception {
        Socket socket = connect();
        sendBytes(
                socket,
                encodeFrame(PRODUCE, 1, SMALL),
                encodeFrame(PRODUCE, 2, SMALL),
                encodeFrame(OTHER, 3, SMALL),
                encodeFrame(PRODUCE, 4, SMALL));
        Request first = server.takeRequest();
        server.takeRequest().respond(SMALL);
        assertThat(server.startsAnotherRequest()).isFalse();
        assertThat(socket.getInputStream().available()).isZero();

        first.respond(SMALL);
        readResponse(socket, 1);
        readResponse(socket, 2);
        Request third = server.takeRequest();
        assertThat(server.startsAnotherRequest()).isFalse();
        third.respond(SMALL);
        server.takeRequest().respond(SMALL);
        readResponse(socket, 3);
        readResponse(socket, 4);
    }

    @Test
    void reassemblesFramesFromAnySplitOfTheInput() throws Exception {
        Random random = new Random(7);
        Socket socket = connect();
        List<byte[]> payloads = new ArrayList<>();
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        for (int requestId = 0; requestId < 300; requestId++) {
            byte[] payload = new byte[2 + random.nextInt(1 << random.nextInt(1, 21))];
            random.nextBytes(payload);
            payloads.add(payload);
            stream.writeBytes(encodeFrame(random.nextInt(5) == 0 ? OTHER : PRODUCE, requestId, payload));
        }
        byte[] input = stream.toByteArray();
        CompletableFuture<Void> sender = runInBackground(() -> {
            for (int position = 0; position < input.length; ) {
                int length = Math.min(input.length - position, 1 + random.nextInt(1 << random.nextInt(1, 19)));
                socket.getOutputStream().write(input, position, length);
                position += length;
            }
            return null;
        });
        for (int requestId = 0; requestId < payloads.size(); requestId++) {
            Request request = server.takeRequest();
            request.respond(request.payload);
            assertThat(readResponse(socket, requestId)).isEqualTo(payloads.get(requestId));
        }
        sender.get();
    }

    @Test
    void limitsTheRequestsInFlightOfOneConnection() throws Exception {
        Socket socket = connect();
        List<Request> requests = new ArrayList<>();
        for (int requestId = 0; requestId <= MAX_CONNECTION_REQUESTS; requestId++) {
            sendBytes(socket, encodeFrame(PRODUCE, requestId, SMALL));
        }
        for (int count = 0; count < MAX_CONNECTION_REQUESTS; count++) {
            requests.add(server.takeRequest());
        }
        assertThat(server.startsAnotherRequest()).isFalse();
        requests.forEach(request -> request.respond(SMALL));
        server.takeRequest().respond(SMALL);
    }

    @Test
    void admitsWholeFramesInArrivalOrderWhileTheBudgetIsExhausted() throws Exception {
        sendBytes(connect(), encodeFrame(PRODUCE, 1, new byte[BUDGET_BYTES + 1]));
        Request holder = server.takeRequest();
        for (int requestId = 2; requestId <= 3; requestId++) {
            Socket socket = connect();
            byte[] frame = encodeFrame(PRODUCE, requestId, new byte[BUDGET_BYTES / 2 - 1000 * requestId]);
            runInBackground(() -> {
                sendBytes(socket, frame);
                return null;
            });
            int queuedCount = requestId - 1;
            waitUntil(() -> server.getMetric("client_queued_frames") == queuedCount);
        }
        Socket small = connect();
        sendBytes(small, encodeFrame(PRODUCE, 4, SMALL));
        server.takeRequest().respond(SMALL);
        readResponse(small, 4);

        for (int requestId = 2; requestId <= 3; requestId++) {
            assertThat(server.startsAnotherRequest()).isFalse();
            holder.respond(SMALL);
            holder = server.takeRequest();
            assertThat(holder.requestId).isEqualTo(requestId);
        }
        holder.respond(SMALL);
    }

    @Test
    void finishesEverySlowFrameAndServesAFastClientMeanwhile() throws Exception {
        Socket fast = connect();
        List<CompletableFuture<Void>> senders = new ArrayList<>();
        for (int requestId = 1; requestId <= 2; requestId++) {
            Socket slow = connect();
            byte[] frame = encodeFrame(PRODUCE, requestId, new byte[3 << 20]);
            // Each frame exceeds the budget, and the first takes three times the stall timeout.
            senders.add(runInBackground(() -> {
                for (int position = 0; position < frame.length; position += 10_000) {
                    slow.getOutputStream().write(frame, position, Math.min(10_000, frame.length - position));
                    Thread.sleep(10);
                }
                return null;
            }));
        }
        waitUntil(() -> server.getMetric("client_queued_frames") == 1);

        sendBytes(fast, encodeFrame(PRODUCE, 3, new byte[50_000]));

        List<Integer> requestIds = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            Request request = server.takeRequest();
            requestIds.add(request.requestId);
            request.respond(SMALL);
        }
        assertThat(requestIds).startsWith(3).containsExactlyInAnyOrder(1, 2, 3);
        senders.forEach(CompletableFuture::join);
        assertThat(server.getMetric("client_connections_evicted_total")).isZero();
    }

    @Test
    void keepsAConnectionThatReadsALargeResponseSlowly() throws Exception {
        Socket socket = connect();
        sendBytes(socket, encodeFrame(OTHER, 1, SMALL));
        server.takeRequest().respond(new byte[16 << 20]);
        DataInputStream input = new DataInputStream(socket.getInputStream());
        int remainingBytes = input.readInt();

        // At this rate the socket does not become writable within the timeout of 3 s.
        for (int count = 0; count < 250; count++) {
            remainingBytes -= input.readNBytes(4096).length;
            Thread.sleep(20);
        }

        assertThat(input.readNBytes(remainingBytes).length).isEqualTo(remainingBytes);
        assertThat(server.getMetric("client_connections_evicted_total")).isZero();
    }

    @Test
    void reservesNoMemoryForAnAnnouncedSize() throws Exception {
        sendBytes(connect(), Arrays.copyOf(encodeFrame(PRODUCE, 1, new byte[4 << 20]), 10));
        waitUntil(() -> server.getMetric("client_request_bytes") > 0);
        assertThat(server.getMetric("client_request_bytes")).isLessThan(1024);
    }

    @Test
    void evictsATricklingConnectionOnceAnotherFrameWaits() throws Exception {
        assertThat(measureWaitBehindTricklingFrames(1))
                .as("the wait, which is 12 s if only the frame's age counts")
                .isLessThan(Duration.ofSeconds(9));
    }

    /** The frames fill the pool one after the other, and each holds it for a stall timeout or more. */
    @Test
    @ExpectedFailure("A large frame waits for a stall timeout behind each queued frame that trickles")
    void readsAFastFrameWithinThreeStallTimeoutsWhileOthersTrickle() throws Exception {
        Duration waitDuration = measureWaitBehindTricklingFrames(5);

        assertPromise(() -> assertThat(waitDuration).isLessThan(Duration.ofSeconds(3)));
    }

    /** Also asserts that the trickling connections are evicted. */
    private Duration measureWaitBehindTricklingFrames(int frameCount) throws Exception {
        List<CompletableFuture<Void>> trickles = new ArrayList<>(List.of(startTricklingFrame()));
        for (int index = 1; index < frameCount; index++) {
            Socket queued = connect();
            trickles.add(runInBackground(() -> {
                sendBytes(queued, Arrays.copyOf(encodeFrame(PRODUCE, 1, new byte[4 << 20]), 3 << 20));
                return trickleBytes(queued);
            }));
        }
        waitUntil(() -> server.getMetric("client_queued_frames") + server.getMetric("client_connections_evicted_total")
                >= frameCount - 1);
        long startNanos = System.nanoTime();
        Socket waiting = connect();
        CompletableFuture<Void> upload = runInBackground(() -> {
            sendBytes(waiting, encodeFrame(PRODUCE, 2, new byte[3 << 20]));
            return null;
        });

        server.takeRequest().respond(SMALL);

        Duration waitDuration = Duration.ofNanos(System.nanoTime() - startNanos);
        readResponse(waiting, 2);
        upload.join();
        waitUntil(() -> trickles.stream().allMatch(CompletableFuture::isCompletedExceptionally));
        assertThat(server.getMetric("client_connections_evicted_total")).isEqualTo(frameCount);
        return waitDuration;
    }

    @Test
    void evictsAConnectionThatStallsInsideALargeFrame() throws Exception {
        Socket stalled = connectToFirstShard();
        Socket healthy = connectToFirstShard();
        sendBytes(stalled, Arrays.copyOf(encodeFrame(PRODUCE, 1, new byte[4 << 20]), 3 << 20));
        sendBytes(healthy, encodeFrame(PRODUCE, 2, new byte[50_000]));
        server.takeRequest().respond(SMALL);
        readResponse(healthy, 2);
        assertClosed(stalled);
        assertThat(server.getMetric("client_connections_evicted_total")).isEqualTo(1);
    }

    @Test
    void evictsAConnectionThatQueuesALargeFrameBehindAWaitingRequest() throws Exception {
        Socket stalled = connect();
        sendBytes(stalled, encodeFrame(OTHER, 1, SMALL), encodeFrame(PRODUCE, 2, new byte[3 << 20]));
        Request waiting = server.takeRequest();
        assertClosed(stalled);
        waiting.respond(SMALL);
    }

    @Test
    void evictsAConnectionThatDoesNotReadALargeResponse() throws Exception {
        Socket stalled = connect();
        sendBytes(stalled, encodeFrame(OTHER, 1, SMALL), encodeFrame(OTHER, 2, SMALL));
        server.takeRequest().respond(new byte[48 << 20]);
        waitUntil(() -> server.getMetric("client_connections_evicted_total") == 1);
        waitUntil(() -> server.getMetric("client_unwritten_bytes") == 0);
        assertThat(server.startsAnotherRequest()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"-1,0", "0,0", "7,0", "8388609,0", "1200001,3", "2147483647,0"})
    void closesOnlyTheConnectionThatSendsAnInvalidSize(int sizeBytes, short apiKey) throws Exception {
        Socket invalid = connectToFirstShard();
        Socket valid = connectToFirstShard();
        sendBytes(
                invalid,
                ByteBuffer.allocate(6).putInt(sizeBytes).putShort(apiKey).array());
        assertClosed(invalid);
        sendBytes(valid, encodeFrame(OTHER, 1, SMALL));
        server.takeRequest().respond(SMALL);
        readResponse(valid, 1);
    }

    @Test
    void movesAConnectionWithItsBufferedInputToTheShardThatItWritesTo() throws Exception {
        Socket socket = connect();
        sendBytes(socket, encodeFrame(PRODUCE, 1, SMALL));
        Request first = server.takeRequest();
        recordWrites(first, 1, true).get();
        byte[] third = encodeFrame(PRODUCE, 3, SMALL);
        sendBytes(socket, encodeFrame(PRODUCE, 2, SMALL), Arrays.copyOf(third, 7));
        assertThat(server.startsAnotherRequest()).isFalse();

        first.respond(SMALL);
        sendBytes(socket, Arrays.copyOfRange(third, 7, third.length));
        readResponse(socket, 1);
        for (int requestId = 2; requestId <= 3; requestId++) {
            Request request = server.takeRequest();
            assertThat(request.shardIndex).isEqualTo(1);
            request.respond(request.payload);
            assertThat(readResponse(socket, requestId)).isEqualTo(SMALL);
        }
    }

    @Test
    void movesAnInfrequentWriterToTheConnectionLoopOfItsShard() throws Exception {
        server.close();
        server = new ScriptedServer(createConfig(Duration.ofMinutes(10)), ListenerSecurity.DISABLED, true);
        Socket socket = connect();
        List<Integer> loopIndexes = new ArrayList<>();
        for (int requestId = 0; requestId < 26; requestId++) {
            sendBytes(socket, encodeFrame(PRODUCE, requestId, SMALL));
            Request request = server.takeRequest();
            loopIndexes.add(request.shardIndex);
            request.runOnShard(connection -> connection.recordWriteTarget(1, true));
            request.respond(request.payload);
            assertThat(readResponse(socket, requestId)).isEqualTo(SMALL);
            Thread.sleep(80);
        }
        assertThat(loopIndexes).startsWith(0, 0, 1).isSorted().last().isEqualTo(3);
    }

    @Test
    void movesASlowUploadToTheConnectionLoopInsideItsFrame() throws Exception {
        server.close();
        server = new ScriptedServer(createConfig(Duration.ofMinutes(10)), ListenerSecurity.DISABLED, true);
        Socket socket = connect();
        byte[] payload = new byte[1 << 20];
        new Random(3).nextBytes(payload);
        byte[] frame = encodeFrame(PRODUCE, 1, payload);

        int position = 0;
        while (server.getMetric("client_connections_migrated_total") == 0) {
            socket.getOutputStream().write(frame, position, 1000);
            position += 1000;
            Thread.sleep(10);
        }
        socket.getOutputStream().write(frame, position, frame.length - position);

        Request request = server.takeRequest();
        assertThat(request.shardIndex).isEqualTo(2);
        assertThat(request.payload).isEqualTo(payload);
        request.respond(SMALL);
    }

    @Test
    void startsTheRemainingUnacknowledgedRequestsOfADisconnectedProducer() throws Exception {
        Socket socket = connect();
        sendBytes(socket, encodeFrame(PRODUCE, 0, SMALL));
        Request request = server.takeRequest();
        recordWrites(request, 0, false).get();
        for (int requestId = 1; requestId < 50; requestId++) {
            sendBytes(socket, encodeFrame(PRODUCE, requestId, SMALL));
        }
        socket.close();
        for (int requestId = 1; requestId < 50; requestId++) {
            request.respond(null);
            request = server.takeRequest();
            assertThat(request.requestId).isEqualTo(requestId);
        }
        request.respond(null);
    }

    @Test
    void startsNoRequestDuringTheThrottleTime() throws Exception {
        Socket socket = connect();
        sendBytes(socket, encodeFrame(PRODUCE, 1, SMALL));
        Request first = server.takeRequest();
        long startNanos = System.nanoTime();
        first.runOnShard(connection -> connection.throttleRequests(300));
        first.respond(SMALL);
        readResponse(socket, 1);
        sendBytes(socket, encodeFrame(PRODUCE, 2, SMALL));
        server.takeRequest().respond(SMALL);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(300));
    }

    @Test
    void refusesConnectionsBeyondTheLimit() throws Exception {
        for (int count = 0; count < MAX_CONNECTIONS; count++) {
            connect();
        }
        assertClosed(connect());
        sockets.getFirst().close();
        waitUntil(() -> server.getMetric("client_connections") < MAX_CONNECTIONS);
        Socket socket = connect();
        sendBytes(socket, encodeFrame(OTHER, 1, SMALL));
        server.takeRequest().respond(SMALL);
        readResponse(socket, 1);
    }

    @Test
    void closesAnIdleConnectionButNotOneThatAwaitsAResponse() throws Exception {
        server.close();
        server = new ScriptedServer(createConfig(Duration.ofSeconds(2)));
        Socket waiting = connect();
        sendBytes(waiting, encodeFrame(OTHER, 1, SMALL));
        Request request = server.takeRequest();
        assertClosed(connect());
        request.respond(SMALL);
        readResponse(waiting, 1);
    }

    @Test
    void keepsAConnectionWhoseOnlyRequestTakesLongerThanTheIdleTimeout() throws Exception {
        server.close();
        server = new ScriptedServer(createConfig(Duration.ofSeconds(2)));
        Socket socket = connect();

        for (byte value : encodeFrame(PRODUCE, 1, new byte[60])) {
            socket.getOutputStream().write(value);
            Thread.sleep(50);
        }

        server.takeRequest().respond(SMALL);
        readResponse(socket, 1);
    }

    @Test
    void acceptsALargeFrameOnlyAfterTheLogin() throws Exception {
        requireAuthentication(Duration.ofMinutes(10));
        Socket anonymous = connect();
        sendBytes(anonymous, Arrays.copyOf(encodeFrame(PRODUCE, 1, new byte[FrameReader.SMALL_FRAME_BYTES]), 10));
        assertClosed(anonymous);
        Socket authenticated = connect();
        logIn(authenticated);
        sendBytes(authenticated, encodeFrame(PRODUCE, 2, new byte[100_000]));
        server.takeRequest().respond(SMALL);
        readResponse(authenticated, 2);
    }

    @Test
    void limitsTheUnauthenticatedConnectionsOfAShard() throws Exception {
        requireAuthentication(Duration.ofHours(1));
        Socket first = connectToFirstShard();
        assertClosed(connectToFirstShard());
        logIn(first);
        logIn(connect());
    }

    @Test
    void closesAConnectionThatDoesNotLogInWithinTheTimeout() throws Exception {
        requireAuthentication(Duration.ofSeconds(1));
        assertClosed(connect());
    }

    /** Restarts the server with authentication, and a limit of one unauthenticated connection for each shard. */
    private void requireAuthentication(Duration timeout) throws IOException {
        server.close();
        AccessPolicy policy = new AccessPolicy(new ClusterSecret("s".repeat(32)), List.of());
        server = new ScriptedServer(
                createConfig(Duration.ofMinutes(10)), new ListenerSecurity(null, policy, 1, timeout));
    }

    private void logIn(Socket socket) throws Exception {
        sendBytes(socket, encodeFrame(OTHER, 1, SMALL));
        Request request = server.takeRequest();
        request.runOnShard(connection -> {
            connection.getSession().completeLogin("alice");
            connection.markAuthenticated();
        });
        request.respond(SMALL);
        readResponse(socket, 1);
    }

    /** Returns when a frame that continues one byte at a time holds the whole budget. */
    private CompletableFuture<Void> startTricklingFrame() throws Exception {
        Socket trickling = connect();
        sendBytes(trickling, Arrays.copyOf(encodeFrame(PRODUCE, 1, new byte[4 << 20]), 3 << 20));
        waitUntil(() -> server.getMetric("client_request_bytes") >= 4 << 20);
        return runInBackground(() -> trickleBytes(trickling));
    }

    private static Void trickleBytes(Socket socket) throws Exception {
        while (true) {
            socket.getOutputStream().write(0);
            Thread.sleep(20);
        }
    }

    private static ListenerConfig createConfig(Duration idleTimeout) {
        return new ListenerConfig(
                MAX_CONNECTIONS,
                FrameReader.SMALL_FRAME_BYTES,
                new ListenerConfig.FrameLimits(/* maxProduceBytes= */ 8 << 20, /* maxOtherBytes= */ 1_200_000),
                new ListenerConfig.ConnectionLimits(
                        MAX_CONNECTION_REQUESTS, /* maxRequestBytes= */ 4 << 20, /* maxUnwrittenBytes= */ 256 << 10),
                BUDGET_BYTES,
                BUDGET_BYTES,
                BUDGET_BYTES,
                Duration.ofSeconds(1),
                idleTimeout);
    }

    private static CompletableFuture<Void> recordWrites(Request request, int shardIndex, boolean expectsResponse) {
        CompletableFuture<Void> recorded = new CompletableFuture<>();
        request.runOnShard(connection -> {
            connection.recordWriteTarget(shardIndex, expectsResponse);
            connection.recordWriteTarget(shardIndex, expectsResponse);
            recorded.complete(null);
        });
        return recorded;
    }

    private static CompletableFuture<Void> runInBackground(Callable<Void> task) {
        Worker worker = runnable -> Thread.ofPlatform().daemon().start(runnable);
        return worker.submit(task);
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) ScriptedServer.TIMEOUT.toMillis());
        sockets.add(socket);
        return socket;
    }

    /** Connections alternate between the two shards. */
    private Socket connectToFirstShard() throws IOException {
        Socket socket = connect();
        connect();
        return socket;
    }

    static byte[] encodeFrame(int apiKey, int requestId, byte[] payload) {
        return ByteBuffer.allocate(10 + payload.length)
                .putInt(6 + payload.length)
                .putShort((short) apiKey)
                .putInt(requestId)
                .put(payload)
                .array();
    }

    static void sendBytes(Socket socket, byte[]... parts) throws IOException {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        Arrays.stream(parts).forEach(stream::writeBytes);
        stream.writeTo(socket.getOutputStream());
    }

    static byte[] readResponse(Socket socket, int expectedRequestId) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        int sizeBytes = input.readInt();
        assertThat(input.readInt()).isEqualTo(expectedRequestId);
        return input.readNBytes(sizeBytes - Integer.BYTES);
    }

    private static void assertClosed(Socket socket) throws IOException {
        try {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        } catch (SocketException e) {
            assertThat(e).hasMessageContaining("reset");
        }
    }
}
