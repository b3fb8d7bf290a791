package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Endpoint;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ResponseHeader;

/** The limits on what the connections of a broker hold together. Most delay a client, and refuse nothing. */
record MemoryLimits(RequestLimits broker, TestClients clients, ProcessBudget budget) {
    private static final int MIB = RequestLimits.MIB;
    private static final int VERSION = RequestLimits.VERSION;
    private static final int SESSION_PARTITION_COUNT = 8000;

    /** Fills the memory of each kind, and keeps the sessions while it fills the others. */
    void verifyLimits() throws Exception {
        try (Connections sessions = new Connections(broker.address())) {
            verifySessionLimit(sessions);
            verifyConcurrentWideFetches();
            verifyFrameLimit();
            verifyResponseLimit();
            verifyConnectionLimit();
        }
    }

    private void verifySessionLimit(Connections connections) throws Exception {
        long sessionCount = budget.heap().fetchSessionBytes() / 256 / SESSION_PARTITION_COUNT;
        for (int index = 0; index <= sessionCount; index++) {
            FetchResponseData response =
                    connections.openConnection().call(createWideFetch().setSessionEpoch(0), VERSION);
            assertThat(RawTopic.listPartitions(response).size()).isEqualTo(SESSION_PARTITION_COUNT);
            assertThat(response.sessionId() != 0)
                    .as("fetch %d of sessionCount=%d has a session", index, sessionCount)
                    .isEqualTo(index < sessionCount);
        }
    }

    /** Without the throttle, these fetches would take more heap than a broker with 1 GiB has. */
    private void verifyConcurrentWideFetches() throws Exception {
        FetchRequestData request = createWideFetch();
        try (Connections connections = new Connections(broker.address());
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Callable<FetchResponseData>> fetches = new ArrayList<>();
            while (fetches.size() < 100) {
                RawConnection connection = connections.openConnection();
                fetches.add(() -> connection.call(request, VERSION));
            }
            Set<Integer> partitionCounts = new HashSet<>();
            for (Future<FetchResponseData> response : threads.invokeAll(fetches)) {
                int partitionCount = RawTopic.listPartitions(response.get()).size();
                assertThat(partitionCount).isEqualTo(response.get().throttleTimeMs() > 0 ? 0 : SESSION_PARTITION_COUNT);
                partitionCounts.add(partitionCount);
            }
            assertThat(partitionCounts).contains(SESSION_PARTITION_COUNT);
        }
    }

    /** Sends more incomplete frames than fit. Some must wait, a small request must not, and all must succeed. */
    private void verifyFrameLimit() throws Exception {
        long limitBytes = budget.direct().requestBytes() / 8 * 7;
        byte[] frame = RawConnection.encodeRequest(
                RequestLimits.padRequest(
                        RequestLimits.TOPIC.createProduce(1, RawTopic.createBatch("value")), VERSION, 16 * MIB),
                VERSION,
                0);
        CountDownLatch observed = new CountDownLatch(1);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Short>> errorCodes = new ArrayList<>();
            try {
                while (errorCodes.size() <= limitBytes / frame.length) {
                    errorCodes.add(threads.submit(() -> sendSlowFrame(frame, observed)));
                }
                Conditions.waitUntil("a frame waits", () -> readMetric("client_queued_frames") > 0);
                assertThat(readMetric("client_request_bytes")).isBetween(limitBytes / 2.0, limitBytes * 1.01);
                assertThat(broker.sendBatch(RequestLimits.TOPIC, RawTopic.createBatch("small")))
                        .isEqualTo(Errors.NONE);
            } finally {
                observed.countDown();
            }
            for (Future<Short> errorCode : errorCodes) {
                assertThat(errorCode.get()).isZero();
            }
        }
    }

    /** Sends the end of {@code frame} one byte at a time until {@code observed}, so that it does not count as stalled. */
    private short sendSlowFrame(byte[] frame, CountDownLatch observed) throws IOException, InterruptedException {
        try (Socket socket =
                        new Socket(broker.address().host(), broker.address().port());
                RawConnection connection = new RawConnection(socket)) {
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            int index = frame.length - 1000;
            output.writeInt(frame.length);
            output.write(frame, 0, index);
            while (!observed.await(500, TimeUnit.MILLISECONDS)) {
                output.write(frame[index++]);
            }
            output.write(frame, index, frame.length - index);
            ByteBuffer response = connection.receiveFrame();
            ResponseHeader.parse(response, (short) 1);
            return RawTopic.getResult(new ProduceResponseData(new ByteBufferAccessor(response), (short) VERSION))
                    .errorCode();
        }
    }

    /** Leaves responses unread that would together exceed their share. They must shrink, and all must have records. */
    private void verifyResponseLimit() throws Exception {
        int partitionIndex = 2;
        MemoryRecords batch = RequestLimits.createBatch(Compression.NONE, MIB / 4);
        try (Connections connections = new Connections(broker.address())) {
            RawConnection producer = connections.openConnection();
            long firstOffset = -1;
            for (int count = 0; count < 128; count++) {
                long offset = RawTopic.getResult(
                                producer.call(RequestLimits.TOPIC.createProduce(partitionIndex, batch), VERSION))
                        .baseOffset();
                firstOffset = count == 0 ? offset : firstOffset;
            }
            List<RawConnection> consumers = new ArrayList<>();
            for (int index = 0; index < 60; index++) {
                FetchRequestData request = RequestLimits.TOPIC
                        .createFetch(firstOffset + index, partitionIndex)
                        .setMaxWaitMs(60_000);
                request.topics().getFirst().partitions().getFirst().setPartitionMaxBytes(Integer.MAX_VALUE);
                RawConnection consumer = connections.openConnection();
                consumer.sendRequest(request, VERSION);
                consumers.add(consumer);
            }
            Conditions.waitUntil(
                    "responses hold a quarter of their share",
                    () -> readMetric("client_unwritten_bytes") > budget.direct().fetchBytes() / 4.0);
            assertThat(readMetric("fetch_buffer_bytes"))
                    .isLessThanOrEqualTo(budget.direct().fetchBytes() * 0.75);
            List<Integer> sizes = new ArrayList<>();
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (Future<Integer> size : threads.invokeAll(consumers.stream()
                        .<Callable<Integer>>map(consumer -> () -> RawTopic.listPartitions(consumer.receiveResponse())
                                .getFirst()
                                .records()
                                .sizeInBytes())
                        .toList())) {
                    sizes.add(size.get());
                }
            }
            assertThat(sizes)
                    .allMatch(sizeBytes -> sizeBytes >= batch.sizeInBytes() && sizeBytes <= 16 * MIB)
                    .anyMatch(sizeBytes -> sizeBytes < MIB);
        }
    }

    private void verifyConnectionLimit() throws Exception {
        int maxCount = budget.descriptors().clientConnections();
        try (Connections connections = new Connections(broker.address())) {
            // The sessions and the clients of the test hold the remaining connections.
            new Limit(
                            "connections",
                            maxCount - 200,
                            maxCount + 1,
                            Limit.CLOSED,
                            Limit.createFillingProbe(100, (start, end) -> {
                                List<RawConnection> opened = new ArrayList<>();
                                while (opened.size() < end - start) {
                                    opened.add(connections.openConnection());
                                    opened.getLast().sendRequest(new ApiVersionsRequestData(), 0);
                                }
                                for (RawConnection connection : opened) {
                                    connection.receiveResponse();
                                }
                                return Errors.NONE;
                            }))
                    .verifyLimit();
            RawConnection first = connections.list.getFirst();
            assertThat(RawTopic.getResult(first.call(
                                    RequestLimits.TOPIC.createProduce(1, RawTopic.createBatch("value")), VERSION))
                            .errorCode())
                    .isZero();
        }
    }

    double readMetric(String name) throws IOException {
        return clients.getOperatorClient()
                .sendRequest(broker.address(), new OperatorRequest.DescribeBroker())
                .metrics()
                .get(name);
    }

    private static FetchRequestData createWideFetch() {
        return RequestLimits.TOPIC
                .createFetch(0, IntStream.range(0, SESSION_PARTITION_COUNT).toArray())
                .setMaxBytes(1);
    }

    /** Connections that are closed together. */
    private static final class Connections implements AutoCloseable {
        /** Fewer than the ephemeral ports of one address. */
        private static final int COUNT_PER_ADDRESS = 20_000;

        private final Endpoint address;
        private final List<RawConnection> list = new ArrayList<>();

        Connections(Endpoint address) {
            this.address = address;
        }

        RawConnection openConnection() throws IOException {
            Socket socket = new Socket();
            if (list.size() >= COUNT_PER_ADDRESS) {
                socket.bind(new InetSocketAddress("127.0.0." + (1 + list.size() / COUNT_PER_ADDRESS), 0));
            }
            // A reset leaves no port in TIME_WAIT.
            socket.setSoLinger(true, 0);
            // The kernel would otherwise take megabytes of each unread response.
            socket.setReceiveBufferSize(64 << 10);
            socket.connect(new InetSocketAddress(address.host(), address.port()));
            list.add(new RawConnection(socket));
            return list.getLast();
        }

        @Override
        public void close() throws IOException {
            for (RawConnection connection : list) {
                connection.close();
            }
        }
    }
}
