package io.tierlog.benchmark.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.tierlog.benchmark.measure.Latency;
import io.tierlog.benchmark.measure.Timeline;
import io.tierlog.benchmark.records.KeySpace;
import io.tierlog.benchmark.records.RecordFactory;
import io.tierlog.benchmark.records.RecordFormat;
import io.tierlog.benchmark.verify.Verifier;
import io.tierlog.benchmark.verify.Violations;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Devices on slow links that all connect at the same moment, log in and upload a backlog to a topic of their own. It can
 * run beside any {@link LoadGenerator}. Each device has a virtual thread; the methods are called by one other thread.
 */
public final class DeviceFleet implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DeviceFleet.class);
    private static final int PARTITION_COUNT = 48;
    private static final int PRODUCE_VERSION = 9;
    private static final int PRODUCE_TIMEOUT_MS = 30_000;
    private static final Duration RECONNECT_BACKOFF = Duration.ofMillis(500);

    /** Few enough to leave the generator's other processors to the clients whose latency is measured. */
    private static final int MAX_THREAD_COUNT = 4;

    /** With a large buffer, a device would go on sending at its rate while the broker does not read. */
    private static final int SEND_BUFFER_BYTES = 16 << 10;

    private final LoadConfig load;
    private final DeviceConfig config;
    private final String topic;
    private final KeySpace keySpace;
    private final RecordFactory recordFactory;
    private final Violations violations = new Violations();
    private final Verifier verifier;
    private final FleetSecurity security;
    private final LeaderTable leaders;
    private final EventLoopGroup eventLoops;
    private final Bootstrap bootstrap;
    private final List<Device> devices = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();
    private final LongAdder reconnectCount = new LongAdder();
    private long startNanos;

    private DeviceFleet(LoadConfig load, int deviceCount) {
        this.load = load;
        this.config = load.getDeviceConfig();
        topic = load.getTopic() + "-devices";
        keySpace = new KeySpace(deviceCount, 0, PARTITION_COUNT);
        recordFactory = new RecordFactory(
                new SplittableRandom().nextLong(),
                load.getRecordBytes(),
                load.isIncompressible(),
                1e3 * deviceCount * config.backlogKilobytes);
        verifier = new Verifier(keySpace, recordFactory.getRunId(), PARTITION_COUNT, 1, violations);
        security = new FleetSecurity(load.getClientProperties());
        leaders = new LeaderTable(load.getBootstrapServers(), topic, security);
        eventLoops = new MultiThreadIoEventLoopGroup(
                Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREAD_COUNT),
                NioIoHandler.newFactory());
        bootstrap = new Bootstrap()
                .group(eventLoops)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
        IntStream.range(0, deviceCount).forEach(index -> devices.add(new Device(index)));
    }

    /** Creates the topic and the backlogs, or returns null if {@code load} has no devices. */
    public static @Nullable DeviceFleet prepare(LoadConfig load) throws InterruptedException {
        int deviceCount = load.getDeviceConfig().getDeviceCount(load.getWorkload());
        if (deviceCount == 0) {
            return null;
        }
        DeviceFleet fleet = new DeviceFleet(load, deviceCount);
        try (TopicAdmin admin = new TopicAdmin(load)) {
            Map<String, String> settings = load.getTopicConfig();
            // The records are verified after the measurement.
            settings.putAll(Map.of("retention.ms", "3600000", "local.retention.ms", "3600000"));
            settings.put(
                    "max.message.bytes",
                    String.valueOf(2000 * fleet.config.backlogKilobytes + 2 * load.getRecordBytes()));
            admin.createTopic(fleet.topic, PARTITION_COUNT, load.getReplicationFactor(), settings);
            admin.waitForOffsets(fleet.listPartitions(), OffsetSpec.latest(), load.getDrainTimeout());
        } catch (InterruptedException | RuntimeException e) {
            fleet.close();
            throw e;
        }
        fleet.threads.add(
                fleet.violations.startThread("device-leaders", () -> fleet.leaders.runRefreshLoop(Long.MAX_VALUE)));
        return fleet;
    }

    /** Lets all devices connect. */
    public void startUploads() {
        startNanos = System.nanoTime();
        for (Device device : devices) {
            threads.add(Thread.ofVirtual()
                    .uncaughtExceptionHandler((_, failure) -> violations.add("A device failed: " + failure))
                    .start(device::uploadBacklog));
        }
    }

    /**
     * Reads the topic back, and returns the metrics by name. Called after the measured seconds, within which every device
     * must have finished; they began at {@code startSecond} of {@code timeline}.
     */
    public Map<String, Double> verifyUploads(Timeline timeline, int startSecond) {
        double[] seconds = devices.stream()
                .mapToDouble(device -> device.elapsedNanos / 1e9)
                .filter(elapsed -> elapsed > 0)
                .sorted()
                .toArray();
        if (seconds.length < devices.size()) {
            violations.add("Only %d of %d devices have finished, after %d reconnections; see --duration-seconds"
                    .formatted(seconds.length, devices.size(), reconnectCount.sum()));
            return Map.of();
        }
        readTopic();
        double lastSeconds = seconds[seconds.length - 1];
        int endSecond = startSecond + (int) Math.ceil(lastSeconds);
        List<Double> percentilesMs = timeline.getLatencies(startSecond, endSecond, 1).stream()
                .map(Latency::p99Ms)
                .toList();
        LOG.info("The live p99 in ms, for each second of the uploads: {}", percentilesMs);
        Map<String, Double> metrics = new LinkedHashMap<>();
        metrics.put("last device s", lastSeconds);
        metrics.put("median device s", seconds[seconds.length / 2]);
        metrics.put("device reconnections", reconnectCount.doubleValue());
        metrics.put(
                "p99 during uploads",
                timeline.getLatency(startSecond, endSecond).p99Ms());
        metrics.put("worst 1 s p99", Collections.max(percentilesMs));
        return metrics;
    }

    public List<String> getViolations() {
        return violations.getMessages();
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    private List<TopicPartition> listPartitions() {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
    }

    private void readTopic() {
        List<TopicPartition> partitions = listPartitions();
        try (KafkaConsumer<ByteBuffer, ByteBuffer> consumer = load.createConsumer()) {
            consumer.assign(partitions);
            partitions.forEach(partition -> consumer.seek(partition, 0));
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
            long deadlineNanos = System.nanoTime() + load.getDrainTimeout().toNanos();
            while (System.nanoTime() - deadlineNanos < 0
                    && endOffsets.entrySet().stream()
                            .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record -> verifier.checkDelivery(
                                0, record.partition(), record.offset(), record.key(), record.value()));
            }
        }
        verifier.compareDigests();
    }

    /** One idempotent producer, which repeats its only batch until that is acknowledged. */
    private final class Device {
        private final int index;
        private final long bytesPerSecond;
        private final SimpleRecord[] records;
        private @Nullable MemoryRecords batch;
        private volatile long elapsedNanos;

        Device(int index) {
            this.index = index;
            // Each doubling of the rate has the same number of devices.
            double rateRatio = (double) config.maxKilobytesPerSecond / config.minKilobytesPerSecond;
            bytesPerSecond = (long) (1e3 * config.minKilobytesPerSecond * Math.pow(rateRatio, index % 64 / 63.0));
            SplittableRandom random = new SplittableRandom(index);
            records = new SimpleRecord[Math.max(1, config.backlogKilobytes * 1000 / load.getRecordBytes())];
            Arrays.setAll(
                    records,
                    sequence -> new SimpleRecord(
                            System.currentTimeMillis(),
                            keySpace.getKey(index),
                            recordFactory.createValue(random, index, sequence, 0)));
        }

        void uploadBacklog() {
            try {
                while (!tryUpload()) {
                    reconnectCount.increment();
                    leaders.requestRefresh();
                    Thread.sleep(RECONNECT_BACKOFF);
                }
                elapsedNanos = System.nanoTime() - startNanos;
            } catch (InterruptedException _) {
                // The fleet has been closed.
            }
        }

        private boolean tryUpload() throws InterruptedException {
            InetSocketAddress address = leaders.getLeaderAddress(keySpace.getPartition(index));
            if (address == null) {
                return false;
            }
            Duration roundTrip = Duration.ofMillis(config.roundTripMs);
            // The TCP handshake takes one round trip.
            Thread.sleep(roundTrip);
            try (DeviceConnection connection = new DeviceConnection(
                    bootstrap, address, security, new SlowLink(bytesPerSecond, roundTrip.toNanos()))) {
                connection.sendRequest(new ApiVersionsRequestData(), 0, new ApiVersionsResponseData());
                connection.sendRequest(
                        FleetProtocol.createMetadataRequest(topic),
                        FleetProtocol.METADATA_VERSION,
                        new MetadataResponseData());
                return (batch != null || createBatch(connection)) && sendBatch(connection);
            } catch (IOException _) {
                return false;
            }
        }

        private boolean createBatch(DeviceConnection connection) throws IOException, InterruptedException {
            InitProducerIdResponseData response = connection.sendRequest(
                    new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(Integer.MAX_VALUE),
                    1,
                    new InitProducerIdResponseData());
            if (!isSuccess(response.errorCode())) {
                return false;
            }
            batch = MemoryRecords.withIdempotentRecords(
                    Compression.NONE, response.producerId(), response.producerEpoch(), 0, records);
            return true;
        }

        private boolean sendBatch(DeviceConnection connection) throws IOException, InterruptedException {
            ProduceResponseData.PartitionProduceResponse result = connection
                    .sendRequest(
                            FleetProtocol.createProduceRequest(
                                    topic,
                                    leaders.getTopicId(),
                                    keySpace.getPartition(index),
                                    Objects.requireNonNull(batch),
                                    PRODUCE_TIMEOUT_MS),
                            PRODUCE_VERSION,
                            new ProduceResponseData())
                    .responses()
                    .iterator()
                    .next()
                    .partitionResponses()
                    .getFirst();
            if (!isSuccess(result.errorCode())) {
                return false;
            }
            for (int sequence = 0; sequence < records.length; sequence++) {
                verifier.recordAcknowledgement(
                        index, RecordFormat.getChecksum(records[sequence].value()), result.baseOffset() + sequence);
            }
            return true;
        }

        /** Returns false for a retriable error, and throws for any other. */
        private static boolean isSuccess(short errorCode) {
            Errors error = Errors.forCode(errorCode);
            if (error != Errors.NONE && !(error.exception() instanceof RetriableException)) {
                throw error.exception();
            }
            return error == Errors.NONE;
        }
    }
}
