package io.tierlog.server.network;

import static io.tierlog.server.network.KafkaListenerTest.encodeFrame;
import static io.tierlog.server.network.KafkaListenerTest.readResponse;
import static io.tierlog.server.network.KafkaListenerTest.sendBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.io.Clock;
import io.tierlog.server.network.ScriptedServer.Request;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** When the requests of one connection start, and when they are answered. The listener's clock moves only when a test moves it. */
class RequestOrderTest {
    private static final int BUDGET_BYTES = 8 << 20;
    private static final byte[] BODY = {1, 2, 3};

    private final AtomicLong nowNanos = new AtomicLong();
    private ScriptedServer server;
    private Socket socket;
    private int sentCount;
    private int answeredCount;

    @BeforeEach
    void startServer() throws IOException {
        ListenerConfig config = new ListenerConfig(
                8,
                FrameReader.SMALL_FRAME_BYTES,
                new ListenerConfig.FrameLimits(1 << 20, 1 << 20),
                new ListenerConfig.ConnectionLimits(1024, 16 << 20, 256 << 10),
                BUDGET_BYTES,
                BUDGET_BYTES,
                BUDGET_BYTES,
                Duration.ofMinutes(1),
                Duration.ofMinutes(10));
        server = new ScriptedServer(config, ListenerSecurity.DISABLED, false, new Clock() {
            @Override
            public long getMonotonicNanos() {
                return nowNanos.get();
            }

            @Override
            public long getWallClockMillis() {
                return 0;
            }
        });
        socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) ScriptedServer.TIMEOUT.toMillis());
    }

    @AfterEach
    void stopServer() throws IOException {
        socket.close();
        server.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"METADATA", "API_VERSIONS", "FIND_COORDINATOR", "PUSH_TELEMETRY"})
    void startsAWriteBehindAnIndependentRequestThatWaitsForAnEarlierWrite(ApiKeys apiKey) throws Exception {
        sendRequests(ApiKeys.PRODUCE, apiKey, ApiKeys.PRODUCE);
        Request first = takeRequest(0);
        takeRequest(2).respond(BODY);
        assertThat(server.startsAnotherRequest()).isFalse();

        first.respond(BODY);
        readResponses(1);
        Request deferred = takeRequest(1);
        assertThat(deferred.payload).isEqualTo(BODY);
        deferred.respond(BODY);
        readResponses(2);
    }

    @Test
    void startsAWriteBehindARunningIndependentRequest() throws Exception {
        sendRequests(ApiKeys.METADATA, ApiKeys.PRODUCE);
        Request metadata = takeRequest(0);
        takeRequest(1).respond(BODY);
        metadata.respond(BODY);
        readResponses(2);
    }

    @ParameterizedTest
    @EnumSource(names = {"SASL_HANDSHAKE", "END_TXN", "ADD_PARTITIONS_TO_TXN", "DELETE_RECORDS", "LIST_OFFSETS"})
    void runsADependentRequestAlone(ApiKeys apiKey) throws Exception {
        sendRequests(ApiKeys.METADATA, apiKey, ApiKeys.METADATA, apiKey, ApiKeys.PRODUCE, apiKey);
        for (int requestId = 0; requestId < sentCount; requestId++) {
            Request request = takeRequest(requestId);
            assertThat(server.startsAnotherRequest()).isFalse();
            request.respond(BODY);
            readResponses(1);
        }
    }

    @Test
    void startsNoDeferredRequestWhileALargeResponseIsUnwritten() throws Exception {
        sendRequests(ApiKeys.METADATA, ApiKeys.METADATA);
        takeRequest(0).respond(new byte[32 << 20]);
        assertThat(server.startsAnotherRequest()).isFalse();

        readResponses(1);
        takeRequest(1).respond(BODY);
        readResponses(1);
    }

    @Test
    void dropsADeferredRequestOfAClosedConnection() throws Exception {
        sendRequests(ApiKeys.PRODUCE, ApiKeys.METADATA, ApiKeys.PRODUCE);
        List<Request> writes = List.of(takeRequest(0), takeRequest(2));
        CompletableFuture<Void> closed = new CompletableFuture<>();
        writes.getFirst().runOnShard(connection -> {
            connection.close();
            closed.complete(null);
        });
        closed.get();

        writes.forEach(write -> write.respond(BODY));

        ScriptedServer.waitUntil(() -> server.getMetric("client_request_bytes") == 0);
        assertThat(server.startsAnotherRequest()).isFalse();
    }

    @Test
    void startsACommitOnlyAfterEarlierWritesButAWriteBehindAnOrderedCommit() throws Exception {
        sendRequests(ApiKeys.PRODUCE, ApiKeys.OFFSET_COMMIT, ApiKeys.PRODUCE);
        Request write = takeRequest(0);
        assertThat(server.startsAnotherRequest()).isFalse();
        write.respond(BODY);
        Request commit = takeRequest(1);
        assertThat(server.startsAnotherRequest()).isFalse();

        commit.orderListener.run();

        takeRequest(2).respond(BODY);
        commit.respond(BODY);
        readResponses(3);
    }

    @Test
    void startsAHeartbeatBehindManyCommitsThatWaitForTheBucket() throws Exception {
        List<Request> commits = startCommits(1_500);
        sendRequests(ApiKeys.HEARTBEAT);

        takeRequest(commits.size()).respond(BODY);

        commits.forEach(commit -> commit.respond(BODY));
        readResponses(sentCount);
    }

    @Test
    void leavesHalfOfTheRequestBudgetToProducers() throws Exception {
        List<Request> commits = startCommits(1_500);
        sendBytes(socket, encodeFrame(ApiKeys.OFFSET_COMMIT.id, sentCount, new byte[BUDGET_BYTES / 20]));
        commits.add(takeRequest(sentCount++));
        commits.getLast().orderListener.run();
        assertThat(server.getMetric("client_request_bytes")).isBetween(BUDGET_BYTES / 2L, BUDGET_BYTES * 3L / 4);
        sendRequests(ApiKeys.OFFSET_COMMIT);
        assertThat(server.startsAnotherRequest()).isFalse();

        commits.forEach(commit -> commit.respond(BODY));
        takeRequest(commits.size()).respond(BODY);
        readResponses(sentCount);
    }

    @Test
    void sendsADelayedResponseAfterItsInterval() throws Exception {
        List<Request> incomplete = delayResponse();

        nowNanos.addAndGet(ResponsePacer.MAX_INTERVAL_NANOS);

        readResponses(1);
        incomplete.forEach(Request::respondWithError);
    }

    @Test
    void delaysNoResponseBeforeAnError() throws Exception {
        List<Request> incomplete = delayResponse();

        incomplete.removeLast().respondWithError();

        readResponses(1);
        incomplete.forEach(request -> request.respond(BODY));
        readResponses(ResponsePacer.WINDOW_SIZE - 1);
    }

    @Test
    void delaysNoResponseBeforeARequestThatIsNotPaced() throws Exception {
        List<Request> incomplete = delayResponse();

        sendRequests(ApiKeys.PRODUCE);

        readResponses(1);
        takeRequest(sentCount - 1).respond(BODY);
        incomplete.forEach(request -> request.respond(BODY));
        readResponses(ResponsePacer.WINDOW_SIZE);
    }

    @Test
    void sendsADelayedResponseWhenTheListenerCloses() throws Exception {
        List<Request> incomplete = delayResponse();

        server.closeListener();

        readResponses(1);
        incomplete.forEach(request -> request.respond(BODY));
    }

    /** Acts as a producer with a full window, until one response is delayed. Returns the requests behind that one. */
    private List<Request> delayResponse() throws Exception {
        ArrayDeque<Request> requests = new ArrayDeque<>();
        while (requests.size() < ResponsePacer.WINDOW_SIZE) {
            requests.add(startPacedRequest(100));
        }
        for (int round = 0; round < 20; round++) {
            int intervalMs = 60 + round % 4 * 20;
            nowNanos.addAndGet(Duration.ofMillis(intervalMs).toNanos());
            requests.removeFirst().respond(BODY);
            readResponses(1);
            requests.add(startPacedRequest(intervalMs / 10));
        }
        requests.removeFirst().respond(BODY);
        assertThat(server.startsAnotherRequest()).isFalse();
        assertThat(socket.getInputStream().available()).isZero();
        return new ArrayList<>(requests);
    }

    private Request startPacedRequest(int recordCount) throws Exception {
        ByteBuffer payload = ByteBuffer.allocate(Long.BYTES + 1)
                .putLong(ScriptedServer.PACED_PAYLOAD_KEY)
                .put((byte) recordCount);
        sendBytes(socket, encodeFrame(ApiKeys.PRODUCE.id, sentCount, payload.array()));
        return takeRequest(sentCount++);
    }

    private List<Request> startCommits(int commitCount) throws Exception {
        List<Request> commits = new ArrayList<>();
        while (commits.size() < commitCount) {
            sendRequests(ApiKeys.OFFSET_COMMIT);
            commits.add(takeRequest(sentCount - 1));
            commits.getLast().orderListener.run();
        }
        return commits;
    }

    private void sendRequests(ApiKeys... apiKeys) throws IOException {
        for (ApiKeys apiKey : apiKeys) {
            sendBytes(socket, encodeFrame(apiKey.id, sentCount++, BODY));
        }
    }

    private Request takeRequest(int expectedRequestId) throws InterruptedException {
        Request request = server.takeRequest();
        assertThat(request.requestId).isEqualTo(expectedRequestId);
        return request;
    }

    private void readResponses(int responseCount) throws IOException {
        for (int count = 0; count < responseCount; count++) {
            readResponse(socket, answeredCount++);
        }
    }
}
