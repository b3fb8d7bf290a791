package io.tierlog.benchmark.load;

import io.tierlog.benchmark.records.KeySpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The parameters of a {@link LoadGenerator}, set by command-line options or by the chained setters. A parameter that is
 * not set has the workload's value. Do not change a configuration while its generator runs.
 */
public final class LoadConfig {
    private static final int MIN_RECORD_BYTES = 40;
    private static final int MAX_RECORD_BYTES = 16 << 20;
    private static final int DEFAULT_MESSAGE_LIMIT_BYTES = 1_000_000;

    private final String defaultTopic = "load-" + Long.toHexString(new SplittableRandom().nextLong());
    private String bootstrapServers;

    @Option(names = "--workload", description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    private Workload workload;

    @Option(names = "--topic", description = "Created if it does not exist. Default: a new name.")
    private String topic = defaultTopic;

    @Option(names = "--rate", description = "Records/s of all generators together; Infinity for a closed loop.")
    private @Nullable Double rate;

    @Option(names = "--partitions", description = "Partition count of the topic.")
    private @Nullable Integer partitionCount;

    @Option(names = "--replication-factor", description = "Default: ${DEFAULT-VALUE}.")
    private int replicationFactor = 3;

    @Option(
            names = {"--producers", "--connections"},
            description = "Fleet connections of all generators together, or stock producers of this generator.")
    private @Nullable Integer producerCount;

    @Option(names = "--keys", description = "Key count of stock producers. A fleet connection has one key.")
    private @Nullable Integer keyCount;

    @Option(names = "--skew", description = "Zipf exponent of the keys; 0 is uniform.")
    private @Nullable Double skew;

    @Option(names = "--record-bytes", description = "Mean value size; sizes vary by 20%%.")
    private @Nullable Integer recordBytes;

    @Option(names = "--incompressible", description = "Send random bytes instead of JSON events.")
    private boolean incompressible;

    @Option(names = "--codec", description = "none, gzip, snappy, lz4 or zstd.")
    private @Nullable String codec;

    @Option(names = "--consumer-sets", description = "Each set reads every partition.")
    private @Nullable Integer consumerSetCount;

    @Option(
            names = "--lag-seconds",
            description = "One more consumer starts this far behind in each step. Default: 30 for lagging-consumer.")
    private @Nullable Integer lagSeconds;

    @Option(
            names = "--tick-ms",
            description = "Schedule all records on multiples of this interval, like synchronized devices.")
    private int tickMs;

    @Option(names = "--consumers", description = "Consumers in a set. Default: ${DEFAULT-VALUE}.")
    private int consumerCount = 4;

    @Option(names = "--generator-index", description = "This generator's range of partitions, from 0.")
    private int generatorIndex;

    @Option(names = "--generator-count", description = "Generators that share --topic. Default: ${DEFAULT-VALUE}.")
    private int generatorCount = 1;

    @Option(
            names = "--producers-own-partitions",
            description = "Divide partitions, instead of keys, among the stock producers.")
    private boolean producersOwnPartitions;

    @Option(
            names = "--generators-per-leader",
            description =
                    "Divide each preferred leader's partitions among this many generators. Default: ranges of indexes.")
    private int generatorsPerLeader;

    @Option(
            names = "--direct-connections",
            description = "Fleet connections of all generators that run beside the stock producers, without skew.")
    private int directConnectionCount;

    @Option(names = "--direct-share", description = "Their fraction of --rate. Default: ${DEFAULT-VALUE}.")
    private double directShare = 0.04;

    @Option(names = "--topic-config", paramLabel = "KEY=VALUE", description = "Overrides a setting of the new topic.")
    private Map<String, String> topicOverrides = new LinkedHashMap<>();

    @Option(names = "--client-property", paramLabel = "KEY=VALUE", description = "A property for every client.")
    private Map<String, String> clientProperties = new LinkedHashMap<>();

    @Option(
            names = "--drain-timeout-seconds",
            description = "Limit on start-up, and on the wait for records in flight. Default: ${DEFAULT-VALUE}.")
    private long drainTimeoutSeconds = 120;

    @Mixin
    private DeviceConfig devices = new DeviceConfig();

    private Map<String, String> securityProperties = Map.of();

    public LoadConfig(String bootstrapServers, Workload workload) {
        this.bootstrapServers = bootstrapServers;
        this.workload = workload;
    }

    @Option(
            names = "--client-config",
            paramLabel = "FILE",
            description = "A properties file for every client, such as for TLS and SASL.")
    void loadClientProperties(Path file) throws IOException {
        Utils.propsToStringMap(Utils.loadProps(file.toString())).forEach(clientProperties::putIfAbsent);
    }

    public LoadConfig setBootstrapServers(String bootstrapServers) {
        this.bootstrapServers = bootstrapServers;
        return this;
    }

    public LoadConfig setTopic(String topic) {
        this.topic = topic;
        return this;
    }

    public LoadConfig setRate(double rate) {
        this.rate = rate;
        return this;
    }

    public LoadConfig setPartitionCount(int partitionCount) {
        this.partitionCount = partitionCount;
        return this;
    }

    public LoadConfig setReplicationFactor(int replicationFactor) {
        this.replicationFactor = replicationFactor;
        return this;
    }

    public LoadConfig setProducerCount(int producerCount) {
        this.producerCount = producerCount;
        return this;
    }

    public LoadConfig setSkew(double skew) {
        this.skew = skew;
        return this;
    }

    public LoadConfig setRecordBytes(int recordBytes) {
        this.recordBytes = recordBytes;
        return this;
    }

    public LoadConfig setCodec(String codec) {
        this.codec = codec;
        return this;
    }

    public LoadConfig setTopicConfig(String key, String value) {
        topicOverrides.put(key, value);
        return this;
    }

    /** Sets a topic setting unless it is set already. */
    public LoadConfig setDefaultTopicConfig(String key, String value) {
        topicOverrides.putIfAbsent(key, value);
        return this;
    }

    public LoadConfig setClientProperty(String key, String value) {
        clientProperties.put(key, value);
        return this;
    }

    /** Replaces the client properties that belong to the current cluster's TLS and login. */
    public LoadConfig setSecurityProperties(Map<String, String> properties) {
        securityProperties = Map.copyOf(properties);
        return this;
    }

    /** Sets a client property unless it is set already. */
    public LoadConfig setDefaultClientProperty(String key, String value) {
        clientProperties.putIfAbsent(key, value);
        return this;
    }

    public LoadConfig setDrainTimeout(Duration drainTimeout) {
        drainTimeoutSeconds = drainTimeout.toSeconds();
        return this;
    }

    public String getBootstrapServers() {
        return bootstrapServers;
    }

    public Workload getWorkload() {
        return workload;
    }

    public String getTopic() {
        return topic;
    }

    public int getReplicationFactor() {
        return replicationFactor;
    }

    /** Returns the mean value size of all producers, without their weights. */
    public int getRecordBytes() {
        return getRecordSizes().stream().mapToInt(Integer::intValue).sum()
                / getRecordSizes().size();
    }

    List<Integer> getRecordSizes() {
        return recordBytes == null ? workload.getRecordSizes() : List.of(recordBytes);
    }

    public boolean isIncompressible() {
        return incompressible;
    }

    List<String> getCodecs() {
        return codec == null ? workload.getCodecs() : List.of(codec);
    }

    int getTickMs() {
        return tickMs;
    }

    int getLagSeconds() {
        return Objects.requireNonNullElse(lagSeconds, workload == Workload.LAGGING_CONSUMER ? 30 : 0);
    }

    public int getConsumerSetCount() {
        return Objects.requireNonNullElse(consumerSetCount, workload.getConsumerSetCount());
    }

    public int getConsumerCount() {
        return consumerCount;
    }

    public int getGeneratorCount() {
        return generatorCount;
    }

    public double getRate() {
        return Objects.requireNonNullElse(rate, workload.rate);
    }

    public int getPartitionCount() {
        return Objects.requireNonNullElse(partitionCount, workload.partitionCount);
    }

    public Duration getDrainTimeout() {
        return Duration.ofSeconds(drainTimeoutSeconds);
    }

    DeviceConfig getDeviceConfig() {
        return devices;
    }

    public boolean hasDevices() {
        return devices.getDeviceCount(workload) > 0;
    }

    int getProducerCount() {
        return Objects.requireNonNullElse(producerCount, workload.producerType.producerCount);
    }

    boolean isFleet() {
        return workload.producerType == Workload.ProducerType.FLEET;
    }

    boolean hasFleetConnections() {
        return isFleet() || directConnectionCount > 0;
    }

    boolean doProducersOwnPartitions() {
        return producersOwnPartitions;
    }

    int getGeneratorIndex() {
        return generatorIndex;
    }

    /** Returns 0 if each generator owns a range of partition indexes. */
    int getGeneratorsPerLeader() {
        return generatorsPerLeader;
    }

    /** Direct connections have the last keys of the key space. */
    int getDirectConnectionCount() {
        return directConnectionCount;
    }

    KeySpace createKeySpace() {
        int count =
                isFleet() ? getProducerCount() : Objects.requireNonNullElse(keyCount, workload.producerType.keyCount);
        return new KeySpace(
                count,
                Objects.requireNonNullElse(skew, workload.producerType.skew),
                directConnectionCount,
                directConnectionCount == 0 ? 0 : directShare,
                getPartitionCount());
    }

    /** Returns whether {@code index}, one of {@code count} partitions or jobs, is in this generator's range. */
    public boolean ownsIndex(int index, int count) {
        return (long) index * generatorCount / count == generatorIndex;
    }

    public Map<String, String> getTopicConfig() {
        Map<String, String> settings = new LinkedHashMap<>();
        settings.put("min.insync.replicas", String.valueOf(Math.min(2, replicationFactor)));
        settings.put("remote.storage.enable", "true");
        settings.put("segment.bytes", String.valueOf(workload.getSegmentBytes()));
        settings.put("segment.ms", "300000");
        settings.put("segment.jitter.ms", topicOverrides.getOrDefault("segment.ms", "300000"));
        settings.put("local.retention.ms", "10000");
        if (getMaxMessageBytes() > DEFAULT_MESSAGE_LIMIT_BYTES) {
            settings.put("max.message.bytes", String.valueOf(getMaxMessageBytes()));
        }
        settings.putAll(topicOverrides);
        return settings;
    }

    long getSegmentBytes() {
        return Long.parseLong(Objects.requireNonNull(getTopicConfig().get("segment.bytes")));
    }

    public Map<String, Object> getClientProperties() {
        Map<String, Object> properties = new HashMap<>();
        properties.put("bootstrap.servers", bootstrapServers);
        properties.put("enable.metrics.push", "false");
        properties.putAll(securityProperties);
        properties.putAll(clientProperties);
        return properties;
    }

    /** Producers retry without a time limit, so that every record has a known outcome. */
    public Map<String, Object> getProducerProperties(boolean largeBatches) {
        return getProducerProperties(largeBatches, 0);
    }

    Map<String, Object> getProducerProperties(boolean largeBatches, int producerIndex) {
        Map<String, Object> properties = getClientProperties();
        properties.putIfAbsent("acks", "all");
        properties.putIfAbsent("enable.idempotence", "true");
        properties.putIfAbsent(
                "compression.type", getCodecs().get(producerIndex % getCodecs().size()));
        properties.putIfAbsent("delivery.timeout.ms", Integer.MAX_VALUE);
        properties.putIfAbsent("max.block.ms", Integer.MAX_VALUE);
        if (getMaxMessageBytes() > DEFAULT_MESSAGE_LIMIT_BYTES) {
            properties.putIfAbsent("max.request.size", getMaxMessageBytes());
        }
        if (largeBatches) {
            // Each batch takes batch.size from the buffer however little it holds, so batches must have time to fill.
            properties.putIfAbsent("batch.size", 256 << 10);
            properties.putIfAbsent("linger.ms", 500);
            properties.putIfAbsent("buffer.memory", 64 << 20);
        } else {
            if (workload == Workload.LARGE_BATCH) {
                properties.putIfAbsent("batch.size", 256 << 10);
                properties.putIfAbsent("buffer.memory.allocation.strategy", "incremental");
            }
            properties.putIfAbsent("linger.ms", 5);
            properties.putIfAbsent("max.in.flight.requests.per.connection", workload.getMaxInFlightCount());
        }
        return properties;
    }

    /** Returns a consumer without a group, for which an out-of-range offset is an error. */
    public KafkaConsumer<ByteBuffer, ByteBuffer> createConsumer() {
        return createConsumer(Map.of());
    }

    public KafkaConsumer<ByteBuffer, ByteBuffer> createConsumer(Map<String, String> overrides) {
        Map<String, Object> properties = getClientProperties();
        properties.putAll(overrides);
        properties.put("auto.offset.reset", "none");
        properties.put("allow.auto.create.topics", "false");
        return new KafkaConsumer<>(properties, new ByteBufferDeserializer(), new ByteBufferDeserializer());
    }

    /** Throws {@link IllegalArgumentException} if a parameter is out of range. */
    public void validateParameters() {
        requireRange("rate", getRate(), 0.001, Double.POSITIVE_INFINITY);
        requireRange("partitions", getPartitionCount(), 1, 1_000_000);
        requireRange("replication-factor", replicationFactor, 1, Short.MAX_VALUE);
        requireRange("producers", getProducerCount(), 1, 1_000_000);
        requireRange("keys", Objects.requireNonNullElse(keyCount, 1), 1, 10_000_000);
        requireRange("skew", Objects.requireNonNullElse(skew, 0.0), 0, 10);
        requireRange("record-bytes", getRecordBytes(), MIN_RECORD_BYTES, MAX_RECORD_BYTES);
        requireRange("consumer-sets", getConsumerSetCount(), 1, 1000);
        requireRange("lag-seconds", getLagSeconds(), 0, 86_400);
        requireRange("tick-ms", tickMs, 0, 1000);
        requireRange("consumers", consumerCount, 1, 1000);
        requireRange("generator-count", generatorCount, 1, getPartitionCount());
        requireRange("generator-index", generatorIndex, 0, generatorCount - 1);
        requireRange("generators-per-leader", generatorsPerLeader, 0, generatorCount);
        requireRange("direct-connections", directConnectionCount, 0, isFleet() ? 0 : 1_000_000);
        requireRange("direct-share", directShare, 0.0001, 0.9999);
        devices.validateParameters(workload);
        getCodecs().forEach(Compression::of);
        if (generatorCount > 1 && topic.equals(defaultTopic)) {
            throw new IllegalArgumentException("generator-count=" + generatorCount + " needs --topic");
        }
        if (hasFleetConnections() && Double.isInfinite(getRate())) {
            throw new IllegalArgumentException("Fleet connections need a finite rate");
        }
    }

    public static void requireRange(String name, double value, double minimum, double maximum) {
        if (!(value >= minimum && value <= maximum)) {
            throw new IllegalArgumentException("%s=%s is outside [%s, %s]".formatted(name, value, minimum, maximum));
        }
    }

    private int getMaxMessageBytes() {
        return Collections.max(getRecordSizes()) * 2;
    }
}
