package io.tierlog.common.config;

import io.tierlog.common.Endpoint;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The validated settings of one node, with the defaults applied. All roles accept every key. The factory methods throw
 * {@link ConfigException}.
 *
 * @param dataDirectory absolute
 * @param controllers the controller RPC addresses by node id; Raft uses the next port
 * @param bucketMetadata null unless the node is a reader with {@code metadata.source=bucket}, whose {@code controllers} are empty
 * @param listenAddress the Kafka listener of a broker or a reader, or the RPC listener of a controller; the node's other ports bind
 *     to the same host
 * @param advertisedHost the host at which clients and other nodes reach this node
 * @param external null without a second client listener, and for a controller
 * @param replication unused by a controller
 * @param localCapacityBytes {@link Long#MAX_VALUE} if only the file system limits the local data
 * @param replicaReplaceDelay null if the controller replaces no replica
 */
public record NodeConfig(
        Role role,
        int nodeId,
        Path dataDirectory,
        SortedMap<Integer, Endpoint> controllers,
        @Nullable BucketMetadata bucketMetadata,
        Endpoint listenAddress,
        String advertisedHost,
        @Nullable External external,
        Replication replication,
        int httpPort,
        SecurityConfig security,
        @Nullable String rack,
        Store store,
        long localCapacityBytes,
        Scrub scrub,
        int tailMaxPutsPerSecond,
        int shardCount,
        Duration producerIdExpiration,
        Duration deletionDelay,
        Duration bucketReplicationLag,
        boolean remoteAckDefault,
        Duration offsetsRetention,
        Duration maxTransactionTimeout,
        boolean autoCreateTopics,
        boolean autoRebalance,
        @Nullable Duration replicaReplaceDelay) {
    private static final Endpoint DEFAULT_BROKER_ADDRESS = new Endpoint("127.0.0.1", 9092);
    private static final int MAX_DEFAULT_SHARD_COUNT = 8;
    private static final int MAX_READER_ID = 999_999;

    /** What a node does. */
    public enum Role {
        BROKER,
        CONTROLLER,
        READER
    }

    /**
     * The {@code metadata.*} settings.
     *
     * @param clusterId null selects the only cluster in the bucket
     * @param maxAge the age of the metadata at which the reader stops serving, unless {@code primaryLost}
     */
    public record BucketMetadata(@Nullable UUID clusterId, Duration maxAge, boolean primaryLost) {}

    /** The {@code external.*} settings: a second client listener, whose Metadata responses contain addresses of the same kind. */
    public record External(Endpoint listenAddress, Endpoint advertisedAddress) {}

    /**
     * The {@code replication.*} settings.
     *
     * @param advertisedHost null if other brokers use the node's {@code advertised.host}
     */
    public record Replication(@Nullable String advertisedHost, int port, boolean compression) {}

    /**
     * The {@code store.*} settings.
     *
     * @param endpoint null for Amazon S3; otherwise it implies path-style addressing
     * @param region null for the AWS SDK's default
     * @param caFile the PEM certificates that replace the JVM's trusted authorities for the store
     * @param encryption the value of the header {@code x-amz-server-side-encryption}, or null to send none
     */
    public record Store(
            String bucket,
            @Nullable URI endpoint,
            @Nullable String region,
            @Nullable Path caFile,
            @Nullable String encryption,
            StoreApi api) {
        public static Store parse(Map<String, String> values) {
            URI endpoint = Settings.STORE_ENDPOINT.findValue(values).orElse(null);
            Store store = new Store(
                    Settings.STORE_BUCKET.getRequiredValue(values),
                    endpoint,
                    Settings.STORE_REGION.findValue(values).orElse(null),
                    Settings.STORE_CA_FILE.findValue(values).orElse(null),
                    Settings.STORE_SSE.findValue(values).orElse(null),
                    Settings.STORE_API
                            .findValue(values)
                            .orElse(hasDomain(endpoint, "googleapis.com") ? StoreApi.GCS : StoreApi.S3));
            store.requireSupport();
            if (store.caFile != null
                    && store.endpoint != null
                    && store.endpoint.getScheme().equals("http")) {
                throw new ConfigException("Invalid setting store.ca.file=%s: store.endpoint=%s does not use TLS"
                        .formatted(store.caFile, store.endpoint));
            }
            return store;
        }

        /** Returns the values for {@link #parse}, except the path of a local file. */
        public SortedMap<String, String> describeLocation() {
            SortedMap<String, String> values = new TreeMap<>(Map.of("store.bucket", bucket));
            Optional.ofNullable(endpoint).ifPresent(value -> values.put("store.endpoint", value.toString()));
            Optional.ofNullable(region).ifPresent(value -> values.put("store.region", value));
            Optional.ofNullable(encryption).ifPresent(value -> values.put("store.sse", value));
            if (api == StoreApi.GCS) {
                values.put("store.api", "gcs");
            }
            return values;
        }

        /** Returns these settings with {@code defaultRegion}, unless they name a region. */
        public Store withDefaultRegion(@Nullable String defaultRegion) {
            return region != null ? this : new Store(bucket, endpoint, defaultRegion, caFile, encryption, api);
        }

        private void requireSupport() {
            if (bucket.endsWith("--x-s3")) {
                throw new ConfigException(
                        "Invalid setting store.bucket=%s: a directory bucket (S3 Express One Zone) lists neither in key order nor by key prefix. Use a general purpose bucket"
                                .formatted(bucket));
            }
            if (hasDomain(endpoint, "core.windows.net")) {
                throw new ConfigException(
                        "Invalid setting store.endpoint=%s: Azure Storage has no S3 API. Use an S3-compatible store, see docs/installation.md"
                                .formatted(endpoint));
            }
            if (api == StoreApi.GCS && (endpoint == null || encryption != null)) {
                throw new ConfigException(
                        "Invalid setting store.api=gcs: it needs store.endpoint, such as https://storage.googleapis.com, and no store.sse, because the bucket's settings select the encryption key");
            }
        }

        private static boolean hasDomain(@Nullable URI endpoint, String domain) {
            return endpoint != null
                    && endpoint.getHost().toLowerCase(Locale.ROOT).endsWith("." + domain);
        }
    }

    /** The headers and the signature of the requests to the store. */
    public enum StoreApi {
        S3,
        /** The XML API of Google Cloud Storage. */
        GCS
    }

    /** The {@code scrub.*} settings. */
    public record Scrub(long bytesPerSecond, Duration interval) {}

    public NodeConfig {
        controllers = Collections.unmodifiableSortedMap(new TreeMap<>(controllers));
    }

    /** Reads a properties file in UTF-8, and ignores the environment. */
    public static NodeConfig load(Path file) {
        return parse(ConfigSources.readFile(file));
    }

    /** Reads {@code file}, if given; variables of {@code environment} such as {@code TIERLOG_NODE_ID} override it. */
    public static NodeConfig load(@Nullable Path file, Map<String, String> environment) {
        Map<String, String> values = file == null ? new TreeMap<>() : ConfigSources.readFile(file);
        values.putAll(ConfigSources.readEnvironment(environment));
        return parse(values);
    }

    /** Returns the value of {@code default.remote.ack.enable} in {@code values}. */
    public static boolean parseRemoteAckDefault(Map<String, String> values) {
        return Settings.REMOTE_ACK_DEFAULT.findValue(values).orElse(true);
    }

    /** Parses settings by key. A blank value stands for the default. */
    public static NodeConfig parse(Map<String, String> values) {
        new TreeMap<>(values).forEach(NodeConfig::validateSetting);
        Role role = Settings.ROLE.getRequiredValue(values);
        int nodeId = Settings.NODE_ID.getRequiredValue(values);
        BucketMetadata bucketMetadata = role == Role.READER ? parseBucketMetadata(values) : null;
        SortedMap<Integer, Endpoint> controllers =
                bucketMetadata != null ? new TreeMap<>() : Settings.CONTROLLERS.getRequiredValue(values);
        Endpoint defaultAddress = role != Role.CONTROLLER ? DEFAULT_BROKER_ADDRESS : controllers.get(nodeId);
        if (defaultAddress == null) {
            throw new ConfigException("Invalid setting node.id=%d: a controller needs an entry in controllers=%s"
                    .formatted(nodeId, values.get(Settings.CONTROLLERS.key())));
        }
        if (role == Role.READER && nodeId > MAX_READER_ID) {
            throw new ConfigException(
                    "Invalid setting node.id=%d: the id of a reader is at most %d".formatted(nodeId, MAX_READER_ID));
        }
        Endpoint listenAddress = Settings.LISTEN_ADDRESS.findValue(values).orElse(defaultAddress);
        int port = listenAddress.port();
        Duration replaceDelay = Settings.REPLICA_REPLACE_DELAY.findValue(values).orElse(Duration.ofMinutes(15));
        NodeConfig config = new NodeConfig(
                role,
                nodeId,
                Settings.DATA_DIRECTORY.getRequiredValue(values),
                controllers,
                bucketMetadata,
                listenAddress,
                Settings.ADVERTISED_HOST
                        .findValue(values)
                        .orElse((role != Role.CONTROLLER ? listenAddress : defaultAddress).host()),
                role != Role.CONTROLLER ? parseExternal(values) : null,
                new Replication(
                        Settings.REPLICATION_ADVERTISED_HOST.findValue(values).orElse(null),
                        Settings.REPLICATION_PORT.findValue(values).orElse(port + 50),
                        Settings.REPLICATION_COMPRESSION.findValue(values).orElse(true)),
                Settings.HTTP_PORT.findValue(values).orElse(port + (role != Role.CONTROLLER ? 100 : 2)),
                SecurityConfig.parse(values),
                Settings.RACK.findValue(values).orElse(null),
                Store.parse(values),
                Settings.LOCAL_CAPACITY_BYTES.findValue(values).orElse(Long.MAX_VALUE),
                new Scrub(
                        Settings.SCRUB_BYTES_PER_SECOND.findValue(values).orElse(64L << 20),
                        Settings.SCRUB_INTERVAL.findValue(values).orElse(Duration.ofDays(7))),
                Settings.TAIL_MAX_PUTS_PER_SECOND.findValue(values).orElse(50),
                Settings.SHARD_COUNT.findValue(values).orElseGet(NodeConfig::computeDefaultShardCount),
                Settings.PRODUCER_ID_EXPIRATION.findValue(values).orElse(Duration.ofDays(7)),
                Settings.DELETION_DELAY.findValue(values).orElse(Duration.ofHours(24)),
                Settings.REPLICATION_LAG.findValue(values).orElse(Duration.ZERO),
                parseRemoteAckDefault(values),
                Settings.OFFSETS_RETENTION.findValue(values).orElse(Duration.ofDays(400)),
                Settings.MAX_TRANSACTION_TIMEOUT.findValue(values).orElse(Duration.ofHours(1)),
                Settings.AUTO_CREATE_TOPICS.findValue(values).orElse(false),
                Settings.AUTO_REBALANCE.findValue(values).orElse(true),
                replaceDelay.isNegative() ? null : replaceDelay);
        config.validateAddresses();
        return config;
    }

    /** Checks that {@code key} is known and that {@code value} is valid for it, regardless of the other settings. */
    public static void validateSetting(String key, String value) {
        Setting<?> setting = Settings.ALL.stream()
                .filter(candidate -> candidate.key().equals(key))
                .findFirst()
                .orElseThrow(() -> ConfigSources.createUnknownSettingException(key, value, getKeys()));
        Optional<?> _ = setting.findValue(Map.of(key, value));
    }

    /** Returns the keys of all settings. */
    public static List<String> getKeys() {
        return Settings.ALL.stream().map(Setting::key).toList();
    }

    /** Returns the address at which others reach {@link #listenAddress}. */
    public Endpoint advertisedAddress() {
        return new Endpoint(advertisedHost, listenAddress.port());
    }

    /** Returns the address at which other brokers reach {@link #replicationListenAddress}. */
    public Endpoint replicationAddress() {
        return new Endpoint(
                Objects.requireNonNullElse(replication.advertisedHost(), advertisedHost), replication.port());
    }

    /** Binds to {@code replication.advertised.host}, unless that is not set or the node listens on every interface. */
    public Endpoint replicationListenAddress() {
        return replication.advertisedHost() == null || isWildcardHost(listenAddress.host())
                ? new Endpoint(listenAddress.host(), replication.port())
                : replicationAddress();
    }

    /** Returns these settings with the number of shards that the broker really runs. */
    public NodeConfig withShardCount(int newShardCount) {
        return new NodeConfig(
                role,
                nodeId,
                dataDirectory,
                controllers,
                bucketMetadata,
                listenAddress,
                advertisedHost,
                external,
                replication,
                httpPort,
                security,
                rack,
                store,
                localCapacityBytes,
                scrub,
                tailMaxPutsPerSecond,
                newShardCount,
                producerIdExpiration,
                deletionDelay,
                bucketReplicationLag,
                remoteAckDefault,
                offsetsRetention,
                maxTransactionTimeout,
                autoCreateTopics,
                autoRebalance,
                replicaReplaceDelay);
    }

    private static @Nullable BucketMetadata parseBucketMetadata(Map<String, String> values) {
        return Settings.METADATA_FROM_BUCKET.findValue(values).orElse(false)
                ? new BucketMetadata(
                        Settings.METADATA_CLUSTER_ID.findValue(values).orElse(null),
                        Settings.METADATA_MAX_AGE.findValue(values).orElse(Duration.ofMinutes(30)),
                        Settings.METADATA_PRIMARY_LOST.findValue(values).orElse(false))
                : null;
    }

    private static @Nullable External parseExternal(Map<String, String> values) {
        Optional<Endpoint> listenAddress = Settings.EXTERNAL_LISTEN_ADDRESS.findValue(values);
        Optional<Endpoint> advertisedAddress = Settings.EXTERNAL_ADVERTISED_ADDRESS.findValue(values);
        if (listenAddress.isEmpty() && advertisedAddress.isPresent()) {
            throw new ConfigException("Invalid setting external.advertised.address=%s: it needs external.listen.address"
                    .formatted(advertisedAddress.get()));
        }
        return listenAddress
                .map(address -> new External(address, advertisedAddress.orElse(address)))
                .orElse(null);
    }

    private static boolean isWildcardHost(String host) {
        return host.equals("0.0.0.0") || host.matches("[0:]*::[0:]*");
    }

    /** Leaves half of the processors to the kernel's network stack, the disk workers and the uploads. */
    private static int computeDefaultShardCount() {
        return Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_DEFAULT_SHARD_COUNT);
    }

    private void validateAddresses() {
        if (isWildcardHost(advertisedHost)) {
            throw new ConfigException(
                    "Invalid setting advertised.host=%s (with listen.address=%s): set it to a host at which clients reach this node"
                            .formatted(advertisedHost, listenAddress));
        }
        if (isWildcardHost(replicationAddress().host())) {
            throw new ConfigException(
                    "Invalid setting replication.advertised.host=%s: set it to a host at which other brokers reach this one"
                            .formatted(replication.advertisedHost()));
        }
        Map<Integer, String> usesByPort = new HashMap<>();
        reservePort(usesByPort, listenAddress.port(), Settings.LISTEN_ADDRESS.key());
        if (role == Role.BROKER) {
            reservePort(usesByPort, replication.port(), Settings.REPLICATION_PORT.key());
        } else if (role == Role.CONTROLLER) {
            reservePort(usesByPort, listenAddress.port() + 1, "Raft port");
        }
        reservePort(usesByPort, httpPort, Settings.HTTP_PORT.key());
        if (external != null) {
            validateExternal(external, usesByPort);
        }
    }

    private void validateExternal(External listener, Map<Integer, String> usesByPort) {
        if (isWildcardHost(listener.advertisedAddress().host())) {
            throw new ConfigException(
                    "Invalid setting external.advertised.address=%s (with external.listen.address=%s): set it to the host and port at which external clients reach this broker"
                            .formatted(listener.advertisedAddress(), listener.listenAddress()));
        }
        // Two interfaces may use the same port.
        String host = listener.listenAddress().host();
        if (host.equals(listenAddress.host()) || isWildcardHost(host) || isWildcardHost(listenAddress.host())) {
            String otherUse = usesByPort.get(listener.listenAddress().port());
            if (otherUse != null) {
                throw new ConfigException("Invalid setting external.listen.address=%s: %s uses the same port"
                        .formatted(listener.listenAddress(), otherUse));
            }
        }
    }

    private void reservePort(Map<Integer, String> usesByPort, int port, String use) {
        if (port > Endpoint.MAX_PORT) {
            throw new ConfigException("Invalid setting listen.address=%s: the derived %s=%d exceeds %d"
                    .formatted(listenAddress, use, port, Endpoint.MAX_PORT));
        }
        String otherUse = usesByPort.put(port, use);
        if (otherUse != null) {
            throw new ConfigException("Invalid setting %s=%d: %s uses the same port".formatted(use, port, otherUse));
        }
    }
}
