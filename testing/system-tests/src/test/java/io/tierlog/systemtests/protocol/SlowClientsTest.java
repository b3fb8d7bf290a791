package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.node.JvmOptions;
import io.tierlog.common.Endpoint;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Slow links and large requests against one broker with the default memory and 16 processors, so with 8 shards. */
class SlowClientsTest {
    private static final int PARTITION_COUNT = 16;
    private static final int PRODUCE_VERSION = 12;
    private static final int FETCH_VERSION = 12;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static TestClients clients;
    private static Endpoint address;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.setBrokerCount(1)
                .setControllerCount(1)
                .setEnvironmentVariable(JvmOptions.BROKER_MEMORY_VARIABLE, "4096")
                .setEnvironmentVariable(
                        JvmOptions.EXTRA_OPTIONS_VARIABLE,
                        "-Xms64m -XX:ActiveProcessorCount=16 -XX:TieredStopAtLevel=1")
                .start();
        address = CLUSTER.getLayout().getAddress(NodeName.nameBroker(1));
    }

    @AfterEach
    void checkThatNoConnectionWasEvicted() throws IOException {
        assertThat(clients.getOperatorClient()
                        .sendRequest(address, new OperatorRequest.DescribeBroker())
                        .metrics())
                .containsEntry("client_connections_evicted_total", 0.0);
    }

    /** The second fleet's backlog exceeds the memory for incomplete frames, so some of its frames wait for admission. */
    @ParameterizedTest
    @CsvSource({"300,1000000", "1333,320000"})
    void acknowledgesEveryBacklogOnASlowLinkAndServesAFastProducerMeanwhile(int deviceCount, int backlogBytes)
            throws Exception {
        RawTopic topic = createTopic("backlog-" + deviceCount);
        MemoryRecords backlog = createBatch(backlogBytes);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                RawConnection fastConnection = new RawConnection(address)) {
            List<Future<Void>> uploads = new ArrayList<>();
            for (int device = 0; device < deviceCount; device++) {
                ProduceRequestData request =
                        topic.createProduce(device % PARTITION_COUNT, backlog.slice(0, backlog.sizeInBytes()));
                uploads.add(executor.submit(createUpload(request, 50_000)));
            }
            int fastRequestCount = 0;
            while (uploads.stream().noneMatch(Future::isDone)) {
                requireSuccess(fastConnection.call(topic.createProduce(0, createBatch(100_000)), PRODUCE_VERSION));
                fastRequestCount++;
                Thread.sleep(100);
            }

            for (Future<Void> upload : uploads) {
                upload.get();
            }
            assertThat(fastRequestCount).isGreaterThan(1);
        }
    }

    @Test
    void deliversTheLargestResponseToAConsumerOnASlowLink() throws Exception {
        RawTopic topic = createTopic("history");
        try (RawConnection connection = new RawConnection(address)) {
            for (int index = 0; index < PARTITION_COUNT; index++) {
                requireSuccess(connection.call(topic.createProduce(index, createBatch(1_000_000)), PRODUCE_VERSION));
            }
        }
        FetchRequestData fetch = topic.createFetch(
                        0, IntStream.range(0, PARTITION_COUNT).toArray())
                .setMinBytes(PARTITION_COUNT * 1_000_000)
                .setMaxWaitMs(10_000);

        try (RawConnection connection = new RawConnection(new SlowSocket(address, 2 << 20))) {
            FetchResponseData response = connection.call(fetch, FETCH_VERSION);

            assertThat(RawTopic.listPartitions(response).stream()
                            .mapToInt(partition -> partition.records().sizeInBytes())
                            .sum())
                    .isGreaterThan(12_000_000);
        }
    }

    @Test
    void acceptsTheLargestProduceRequestsThatTakeSecondsToArrive() throws Exception {
        RawTopic topic = createTopic("large");
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Callable<Void>> uploads = new ArrayList<>();
            for (int sizeMib : List.of(32, 48, 63)) {
                ProduceRequestData request = topic.createProduce(0, createBatch(sizeMib << 18));
                for (int index = 1; index < 4; index++) {
                    request.topicData()
                            .iterator()
                            .next()
                            .partitionData()
                            .add(new ProduceRequestData.PartitionProduceData()
                                    .setIndex(index)
                                    .setRecords(createBatch(sizeMib << 18)));
                }
                uploads.add(createUpload(request, 10 << 20));
            }

            for (Future<Void> upload : executor.invokeAll(uploads)) {
                upload.get();
            }
        }
    }

    private static Callable<Void> createUpload(ProduceRequestData request, int bytesPerSecond) {
        return () -> {
            try (RawConnection connection = new RawConnection(new SlowSocket(address, bytesPerSecond))) {
                requireSuccess(connection.call(request, PRODUCE_VERSION));
                return null;
            }
        };
    }

    private static RawTopic createTopic(String name) throws Exception {
        clients.createTopic(new NewTopic(name, PARTITION_COUNT, (short) 1)
                .configs(Map.of("min.insync.replicas", "1", "max.message.bytes", String.valueOf(16 << 20))));
        return new RawTopic(name, Uuid.ZERO_UUID);
    }

    private static MemoryRecords createBatch(int valueBytes) {
        return MemoryRecords.withRecords(
                Compression.NONE, new SimpleRecord(System.currentTimeMillis(), new byte[valueBytes]));
    }

    private static void requireSuccess(ProduceResponseData response) {
        assertThat(response.responses().iterator().next().partitionResponses())
                .allMatch(partition -> partition.errorCode() == 0);
    }

    /** A socket that transfers at most {@code bytesPerSecond} in each direction, in ten parts per second. */
    private static final class SlowSocket extends Socket {
        private final int bytesPerSecond;

        SlowSocket(Endpoint address, int bytesPerSecond) throws IOException {
            super(address.host(), address.port());
            this.bytesPerSecond = bytesPerSecond;
        }

        @Override
        public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    for (int position = 0; position < length; position += bytesPerSecond / 10) {
                        int partBytes = Math.min(bytesPerSecond / 10, length - position);
                        out.write(bytes, offset + position, partBytes);
                        waitForTransfer(partBytes);
                    }
                }
            };
        }

        @Override
        public InputStream getInputStream() throws IOException {
            return new FilterInputStream(super.getInputStream()) {
                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    int partBytes = in.read(bytes, offset, Math.min(bytesPerSecond / 10, length));
                    waitForTransfer(partBytes);
                    return partBytes;
                }
            };
        }

        private void waitForTransfer(int sizeBytes) {
            LockSupport.parkNanos(sizeBytes * 1_000_000_000L / bytesPerSecond);
        }
    }
}
