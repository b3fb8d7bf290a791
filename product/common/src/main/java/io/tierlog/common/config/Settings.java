package io.tierlog.common.config;

import io.tierlog.common.Endpoint;
import io.tierlog.common.config.NodeConfig.Role;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/** The keys of a node's configuration and the syntax of their values. */
final class Settings {
    static final Setting<Role> ROLE = new Setting<>("role", Settings::parseRole);
    static final Setting<Integer> NODE_ID = createIntegerSetting("node.id", Integer.MAX_VALUE);
    static final Setting<Path> DATA_DIRECTORY = new Setting<>("data.directory", Settings::parseDataDirectory);
    static final Setting<SortedMap<Integer, Endpoint>> CONTROLLERS =
            new Setting<>("controllers", Settings::parseControllers);
    static final Setting<Boolean> METADATA_FROM_BUCKET =
            new Setting<>("metadata.source", Settings::parseMetadataSource);
    static final Setting<UUID> METADATA_CLUSTER_ID = new Setting<>("metadata.cluster.id", UUID::fromString);
    static final Setting<Duration> METADATA_MAX_AGE = new Setting<>("metadata.max.age.ms", Settings::parseMetadataAge);
    static final Setting<Boolean> METADATA_PRIMARY_LOST =
            new Setting<>("metadata.primary.lost", Settings::parseBoolean);
    static final Setting<Endpoint> LISTEN_ADDRESS = new Setting<>("listen.address", Endpoint::parse);
    static final Setting<String> ADVERTISED_HOST = createHostSetting("advertised.host");
    static final Setting<Endpoint> EXTERNAL_LISTEN_ADDRESS = new Setting<>("external.listen.address", Endpoint::parse);
    static final Setting<Endpoint> EXTERNAL_ADVERTISED_ADDRESS =
            new Setting<>("external.advertised.address", Endpoint::parse);
    static final Setting<String> REPLICATION_ADVERTISED_HOST = createHostSetting("replication.advertised.host");
    static final Setting<Integer> REPLICATION_PORT = createIntegerSetting("replication.port", Endpoint.MAX_PORT);
    static final Setting<Boolean> REPLICATION_COMPRESSION =
            new Setting<>("replication.compression", Settings::parseBoolean);
    static final Setting<Integer> HTTP_PORT = createIntegerSetting("http.port", Endpoint.MAX_PORT);
    static final Setting<String> RACK =
            createTextSetting("rack", "\\P{Cntrl}{1,255}", "at most 255 printable characters");
    static final Setting<String> STORE_BUCKET =
            createTextSetting("store.bucket", "[\\w.-]{1,255}", "a bucket name, without a scheme or a path");
    static final Setting<URI> STORE_ENDPOINT = new Setting<>("store.endpoint", Settings::parseStoreEndpoint);
    static final Setting<String> STORE_REGION =
            createTextSetting("store.region", "[\\w-]+", "a region name such as us-east-1");
    static final Setting<Path> STORE_CA_FILE = createPathSetting("store.ca.file");
    static final Setting<String> STORE_SSE = new Setting<>("store.sse", Settings::parseEncryption);
    static final Setting<NodeConfig.StoreApi> STORE_API = new Setting<>("store.api", Settings::parseStoreApi);
    static final Setting<Long> LOCAL_CAPACITY_BYTES =
            new Setting<>("local.capacity.bytes", value -> parsePositiveNumber(value, Long.MAX_VALUE));
    static final Setting<Integer> SHARD_COUNT = createIntegerSetting("shard.count", 256);
    static final Setting<Duration> PRODUCER_ID_EXPIRATION = new Setting<>(
            "producer.id.expiration.ms",
            value -> Duration.ofMillis(parsePositiveNumber(value, Long.MAX_VALUE / 1_000_000)));

    static final Setting<Boolean> AUTO_CREATE_TOPICS =
            new Setting<>("auto.create.topics.enable", Settings::parseBoolean);
    static final Setting<Duration> MAX_TRANSACTION_TIMEOUT = new Setting<>(
            "transaction.max.timeout.ms", value -> Duration.ofMillis(parsePositiveNumber(value, Integer.MAX_VALUE)));
    static final Setting<Duration> OFFSETS_RETENTION = new Setting<>(
            "offsets.retention.ms", value -> Duration.ofMillis(parsePositiveNumber(value, Long.MAX_VALUE)));

    static final Setting<Duration> DELETION_DELAY = new Setting<>("deletion.delay.ms", Settings::parseDelay);
    static final Setting<Duration> REPLICATION_LAG = new Setting<>("bucket.replication.lag.ms", Settings::parseDelay);
    static final Setting<Boolean> AUTO_REBALANCE = new Setting<>("auto.rebalance.enable", Settings::parseBoolean);
    static final Setting<Duration> REPLICA_REPLACE_DELAY = new Setting<>(
            "replica.replace.delay.ms",
            value -> Duration.ofMillis(
                    value.equals("-1") ? -1 : parsePositiveNumber(value, Long.MAX_VALUE / 1_000_000)));
    static final Setting<Boolean> REMOTE_ACK_DEFAULT =
            new Setting<>("default.remote.ack.enable", Settings::parseBoolean);
    static final Setting<Long> SCRUB_BYTES_PER_SECOND = new Setting<>(
            "scrub.bytes.per.second", value -> value.equals("0") ? 0 : parsePositiveNumber(value, Long.MAX_VALUE));
    static final Setting<Integer> TAIL_MAX_PUTS_PER_SECOND =
            new Setting<>("tail.max.puts.per.second", value -> (int) parsePositiveNumber(value, 1_000));
    static final Setting<Duration> SCRUB_INTERVAL = new Setting<>(
            "scrub.interval.ms",
            value -> Duration.ofMillis(
                    parsePositiveNumber(value, Duration.ofDays(3650).toMillis())));
    static final Setting<Path> CLUSTER_SECRET_FILE = createPathSetting("cluster.secret.file");
    static final Setting<List<String>> SUPER_USERS = new Setting<>("super.users", Settings::parsePrincipals);
    static final Setting<Path> TLS_CERTIFICATE_FILE = createPathSetting("tls.certificate.file");
    static final Setting<Path> TLS_KEY_FILE = createPathSetting("tls.key.file");
    static final Setting<Path> TLS_CA_FILE = createPathSetting("tls.ca.file");
    static final Setting<Path> TLS_CLIENT_CA_FILE = createPathSetting("tls.client.ca.file");
    static final Setting<Boolean> TLS_BETWEEN_NODES = new Setting<>("tls.between.nodes", Settings::parseBoolean);
    static final Setting<Boolean> ALLOW_UNAUTHENTICATED =
            new Setting<>("allow.unauthenticated", Settings::parseBoolean);

    static final List<Setting<?>> ALL = List.of(
            ROLE,
            NODE_ID,
            DATA_DIRECTORY,
            CONTROLLERS,
            METADATA_FROM_BUCKET,
            METADATA_CLUSTER_ID,
            METADATA_MAX_AGE,
            METADATA_PRIMARY_LOST,
            LISTEN_ADDRESS,
            ADVERTISED_HOST,
            EXTERNAL_LISTEN_ADDRESS,
            EXTERNAL_ADVERTISED_ADDRESS,
            REPLICATION_ADVERTISED_HOST,
            REPLICATION_PORT,
            HTTP_PORT,
            CLUSTER_SECRET_FILE,
            SUPER_USERS,
            TLS_CERTIFICATE_FILE,
            TLS_KEY_FILE,
            TLS_CA_FILE,
            TLS_CLIENT_CA_FILE,
            TLS_BETWEEN_NODES,
            ALLOW_UNAUTHENTICATED,
            RACK,
            REPLICATION_COMPRESSION,
            AUTO_CREATE_TOPICS,
            STORE_BUCKET,
            STORE_ENDPOINT,
            STORE_REGION,
            STORE_CA_FILE,
            STORE_SSE,
            STORE_API,
            LOCAL_CAPACITY_BYTES,
            SCRUB_BYTES_PER_SECOND,
            SCRUB_INTERVAL,
            TAIL_MAX_PUTS_PER_SECOND,
            SHARD_COUNT,
            PRODUCER_ID_EXPIRATION,
            DELETION_DELAY,
            REPLICATION_LAG,
            AUTO_REBALANCE,
            REPLICA_REPLACE_DELAY,
            REMOTE_ACK_DEFAULT,
            MAX_TRANSACTION_TIMEOUT,
            OFFSETS_RETENTION);

    private Settings() {}

    private static Setting<Integer> createIntegerSetting(String key, int maximum) {
        return new Setting<>(key, value -> (int) parsePositiveNumber(value, maximum));
    }

    private static Setting<String> createHostSetting(String key) {
        return createTextSetting(
                key, "[\\w.-]+|[\\p{XDigit}.]*(:[\\p{XDigit}.]*){2,7}", "a host name or an IP address, without a port");
    }

    private static Setting<String> createTextSetting(String key, String pattern, String expectedForm) {
        return new Setting<>(key, value -> {
            if (!value.matches(pattern)) {
                throw new IllegalArgumentException("expected " + expectedForm);
            }
            return value;
        });
    }

    private static long parsePositiveNumber(String value, long maximum) {
        String expectation = "expected an integer from 1 to %d, but got '%s'".formatted(maximum, value);
        long number;
        try {
            number = Long.parseLong(value.strip());
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(expectation, e);
        }
        if (number < 1 || number > maximum) {
            throw new IllegalArgumentException(expectation);
        }
        return number;
    }

    private static Path parseDataDirectory(String value) {
        if (value.contains(",")) {
            throw new IllegalArgumentException(
                    "expected one directory, without a comma; combine several disks into one volume, or run one broker for each");
        }
        return TypedInput.parsePath(value).toAbsolutePath();
    }

    private static Setting<Path> createPathSetting(String key) {
        return new Setting<>(key, value -> TypedInput.parsePath(value).toAbsolutePath());
    }

    private static boolean parseBoolean(String value) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException("expected true or false");
        };
    }

    /** The separator is a semicolon, because the subject of a certificate contains commas. */
    private static List<String> parsePrincipals(String value) {
        List<String> principals =
                Arrays.stream(value.split(";")).map(String::strip).toList();
        if (!principals.stream().allMatch(principal -> principal.matches("User:(?!.*User:).+"))) {
            throw new IllegalArgumentException("expected User:name, or several of them separated by semicolons");
        }
        return principals;
    }

    private static Role parseRole(String value) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "broker" -> Role.BROKER;
            case "controller" -> Role.CONTROLLER;
            case "reader" -> Role.READER;
            default -> throw new IllegalArgumentException("expected broker, controller or reader");
        };
    }

    private static boolean parseMetadataSource(String value) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "bucket" -> true;
            case "controllers" -> false;
            default -> throw new IllegalArgumentException("expected controllers or bucket");
        };
    }

    private static Duration parseMetadataAge(String value) {
        long ageMs = parsePositiveNumber(value, Duration.ofDays(3650).toMillis());
        if (ageMs < 10_000) {
            throw new IllegalArgumentException("expected at least 10000, twice the interval of the bucket's heartbeat");
        }
        return Duration.ofMillis(ageMs);
    }

    private static SortedMap<Integer, Endpoint> parseControllers(String value) {
        SortedMap<Integer, Endpoint> controllers = new TreeMap<>();
        for (String entry : value.split(",", -1)) {
            String[] fields = entry.split("@", -1);
            if (fields.length != 2) {
                throw new IllegalArgumentException("expected id@host:port, but got '" + entry + "'");
            }
            int id = (int) parsePositiveNumber(fields[0], Integer.MAX_VALUE);
            Endpoint address = Endpoint.parse(fields[1]);
            if (address.port() == Endpoint.MAX_PORT) {
                throw new IllegalArgumentException(
                        "address=" + address + " leaves no port for Raft, which uses the next one");
            }
            controllers.forEach((otherId, other) -> {
                if (otherId == id) {
                    throw new IllegalArgumentException("id=" + id + " occurs twice");
                }
                if (other.host().equalsIgnoreCase(address.host()) && Math.abs(other.port() - address.port()) < 2) {
                    throw new IllegalArgumentException(
                            "addresses %s and %s overlap; each controller also uses the next port, for Raft"
                                    .formatted(other, address));
                }
            });
            controllers.put(id, address);
        }
        return controllers;
    }

    private static String parseEncryption(String value) {
        return Stream.of("AES256", "aws:kms", "aws:kms:dsse")
                .filter(value::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("expected AES256, aws:kms or aws:kms:dsse"));
    }

    private static NodeConfig.StoreApi parseStoreApi(String value) {
        return Stream.of(NodeConfig.StoreApi.values())
                .filter(api -> api.name().equalsIgnoreCase(value))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("expected s3 or gcs"));
    }

    private static URI parseStoreEndpoint(String value) {
        URI endpoint = URI.create(value);
        String scheme = String.valueOf(endpoint.getScheme()).toLowerCase(Locale.ROOT);
        if (!(scheme.equals("http") || scheme.equals("https")) || endpoint.getHost() == null) {
            throw new IllegalArgumentException("expected a URL such as https://host:port");
        }
        if (endpoint.getUserInfo() != null) {
            throw new IllegalArgumentException(
                    "a URL cannot hold credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        }
        return URI.create(scheme + value.substring(scheme.length()));
    }

    private static Duration parseDelay(String value) {
        return Duration.ofMillis(value.equals("0") ? 0 : parsePositiveNumber(value, Long.MAX_VALUE / 1_000_000));
    }
}
