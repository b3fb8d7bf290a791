package io.tierlog.metadata;

import static org.apache.kafka.common.config.ConfigDef.Range.atLeast;
import static org.apache.kafka.common.config.ConfigDef.Range.between;
import static org.apache.kafka.common.config.ConfigDef.Type.BOOLEAN;
import static org.apache.kafka.common.config.ConfigDef.Type.DOUBLE;
import static org.apache.kafka.common.config.ConfigDef.Type.INT;
import static org.apache.kafka.common.config.ConfigDef.Type.LIST;
import static org.apache.kafka.common.config.ConfigDef.Type.LONG;
import static org.apache.kafka.common.config.ConfigDef.Type.STRING;

import io.tierlog.common.RequestException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.CaseInsensitiveValidString;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/** The definitions of the topic settings, with Kafka's names and types. */
final class TopicSettings {
    static final String REMOTE_ACK = "remote.ack.enable";

    private static final String MIN_ISR = "min.insync.replicas";
    private static final String LOG_APPEND_TIME = "LogAppendTime";
    private static final String UNLIMITED = Long.toString(Long.MAX_VALUE);
    private static final int MAX_VALUE_LENGTH = 32 << 10;
    private static final int SHORT_VALUE_LENGTH = 32;
    private static final int SHORT_REPLICA_LIST_LENGTH = 256;
    /** The value of a local retention limit that selects the total limit. */
    private static final long SAME_AS_TOTAL = -2;

    private static final ConfigDef.Validator ANY_VALUE = (_, _) -> {};

    private record Definition(String name, ConfigDef.Type type, String defaultValue, ConfigDef.Validator validator) {}

    private static final SortedMap<String, Definition> DEFINITIONS = indexDefinitions(
            new Definition(MIN_ISR, INT, "2", atLeast(1)),
            new Definition("segment.bytes", INT, Integer.toString(256 << 20), atLeast(64 << 10)),
            new Definition(
                    "segment.ms", LONG, Long.toString(Duration.ofMinutes(15).toMillis()), atLeast(1)),
            // TopicConfig.applyDefaults replaces this default by the cluster's.
            new Definition(REMOTE_ACK, BOOLEAN, "false", ANY_VALUE),
            new Definition("segment.jitter.ms", LONG, "0", atLeast(0)),
            new Definition(
                    "retention.ms", LONG, Long.toString(Duration.ofDays(180).toMillis()), atLeast(-1)),
            new Definition("retention.bytes", LONG, "-1", ANY_VALUE),
            new Definition(
                    "local.retention.ms",
                    LONG,
                    Long.toString(Duration.ofHours(6).toMillis()),
                    atLeast(-2)),
            new Definition("local.retention.bytes", LONG, "-2", atLeast(-2)),
            new Definition("max.message.bytes", INT, "1048588", between(0, TopicConfig.MAX_MESSAGE_BYTES_LIMIT)),
            new Definition(
                    "message.timestamp.type",
                    STRING,
                    "CreateTime",
                    CaseInsensitiveValidString.in("CreateTime", LOG_APPEND_TIME)),
            new Definition("message.timestamp.after.max.ms", LONG, UNLIMITED, atLeast(0)),
            new Definition("message.timestamp.before.max.ms", LONG, UNLIMITED, atLeast(0)),
            new Definition(
                    "cleanup.policy",
                    LIST,
                    "delete",
                    (name, value) -> ((List<?>) value)
                            .forEach(policy -> CaseInsensitiveValidString.in("compact", "delete")
                                    .ensureValid(name, policy))),
            new Definition("delete.retention.ms", LONG, "86400000", atLeast(0)),
            new Definition("max.compaction.lag.ms", LONG, UNLIMITED, atLeast(1)),
            new Definition("min.compaction.lag.ms", LONG, "0", atLeast(0)),
            new Definition("min.cleanable.dirty.ratio", DOUBLE, "0.5", between(0, 1)),
            new Definition(
                    "compression.type",
                    STRING,
                    "producer",
                    CaseInsensitiveValidString.in("producer", "uncompressed", "gzip", "snappy", "lz4", "zstd")),
            new Definition("compression.gzip.level", INT, "-1", between(-1, 9)),
            new Definition("compression.lz4.level", INT, "9", between(1, 17)),
            new Definition("compression.zstd.level", INT, "3", between(-131072, 22)),
            // Any other value of these settings would request behavior that does not exist.
            defineFixedSetting("remote.storage.enable", BOOLEAN, "true", "every topic is tiered"),
            defineFixedSetting("remote.log.copy.disable", BOOLEAN, "false", "every topic is tiered"),
            defineFixedSetting(
                    "unclean.leader.election.enable",
                    BOOLEAN,
                    "false",
                    "an unclean election loses acknowledged records"),
            // These settings have no effect. They tune a mechanism that clients cannot observe.
            new Definition("file.delete.delay.ms", LONG, "60000", atLeast(0)),
            new Definition("flush.messages", LONG, UNLIMITED, atLeast(1)),
            new Definition("flush.ms", LONG, UNLIMITED, atLeast(0)),
            new Definition("follower.replication.throttled.replicas", LIST, "", ANY_VALUE),
            new Definition("leader.replication.throttled.replicas", LIST, "", ANY_VALUE),
            new Definition("index.interval.bytes", INT, "4096", atLeast(0)),
            new Definition("message.downconversion.enable", BOOLEAN, "true", ANY_VALUE),
            new Definition("errors.deadletterqueue.group.enable", BOOLEAN, "false", ANY_VALUE),
            new Definition("remote.copy.lag.bytes", LONG, "-1", atLeast(-1)),
            new Definition("remote.copy.lag.ms", LONG, "0", atLeast(-1)),
            new Definition("preallocate", BOOLEAN, "false", ANY_VALUE),
            new Definition("remote.log.delete.on.disable", BOOLEAN, "false", ANY_VALUE),
            new Definition("segment.index.bytes", INT, "10485760", atLeast(4)));

    private final SortedMap<String, String> explicitSettings = new TreeMap<>();

    private TopicSettings(Map<String, String> settings) {
        settings.forEach((name, value) -> {
            validateSetting(name, value);
            explicitSettings.put(name, value.trim());
        });
    }

    static TopicConfig parseSettings(Map<String, String> settings) {
        return new TopicSettings(settings).createConfig();
    }

    static String shortenValue(String name, String value) {
        if (value.length() <= SHORT_VALUE_LENGTH) {
            return value;
        }
        if (name.endsWith(".replication.throttled.replicas")) {
            return value.length() <= SHORT_REPLICA_LIST_LENGTH ? value : "*";
        }
        Object parsed = ConfigDef.parseType(name, value, getDefinition(name).type());
        return parsed instanceof List<?> elements
                ? elements.stream()
                        .map(element -> element.toString().toLowerCase(Locale.ROOT))
                        .distinct()
                        .collect(Collectors.joining(","))
                : parsed.toString();
    }

    static List<SettingDescription> describeSettings(TopicConfig config, int replicationFactor) {
        List<SettingDescription> descriptions = new ArrayList<>();
        for (Definition definition : DEFINITIONS.values()) {
            String defaultValue = switch (definition.name()) {
                case MIN_ISR ->
                    Integer.toString(Math.min(Integer.parseInt(definition.defaultValue()), replicationFactor));
                case REMOTE_ACK -> Boolean.toString(config.remoteAckDefault());
                default -> definition.defaultValue();
            };
            String value = config.explicitSettings().get(definition.name());
            descriptions.add(new SettingDescription(
                    definition.name(),
                    definition.type(),
                    value == null ? defaultValue : value,
                    defaultValue,
                    value != null));
        }
        return descriptions;
    }

    private TopicConfig createConfig() {
        return new TopicConfig(
                Collections.unmodifiableSortedMap(explicitSettings),
                (int) getNumber(MIN_ISR),
                (int) getNumber("segment.bytes"),
                getNumber("segment.ms"),
                getNumber("segment.jitter.ms"),
                hasCleanupPolicy("delete") ? getTotalLimit("retention.ms") : -1,
                hasCleanupPolicy("delete") ? getTotalLimit("retention.bytes") : -1,
                getLocalLimit("retention.ms"),
                getLocalLimit("retention.bytes"),
                (int) getNumber("max.message.bytes"),
                getValue("message.timestamp.type").equalsIgnoreCase(LOG_APPEND_TIME),
                getNumber("message.timestamp.before.max.ms"),
                getNumber("message.timestamp.after.max.ms"),
                hasCleanupPolicy("compact") ? createCompactionConfig() : null,
                createCompressionConfig(),
                Boolean.parseBoolean(getValue(REMOTE_ACK)),
                false);
    }

    private boolean hasCleanupPolicy(String policy) {
        return Stream.of(getValue("cleanup.policy").split(",", -1))
                .map(String::trim)
                .anyMatch(policy::equalsIgnoreCase);
    }

    private CompactionConfig createCompactionConfig() {
        long minLagMs = getNumber("min.compaction.lag.ms");
        long maxLagMs = getNumber("max.compaction.lag.ms");
        if (minLagMs > maxLagMs) {
            throw createError(
                    "min.compaction.lag.ms=%d must not exceed max.compaction.lag.ms=%d".formatted(minLagMs, maxLagMs));
        }
        return new CompactionConfig(
                getNumber("delete.retention.ms"),
                minLagMs,
                maxLagMs,
                Double.parseDouble(getValue("min.cleanable.dirty.ratio")));
    }

    private @Nullable CompressionConfig createCompressionConfig() {
        return switch (getValue("compression.type").toLowerCase(Locale.ROOT)) {
            case "uncompressed" -> new CompressionConfig(CompressionType.NONE.id, 0);
            case "snappy" -> new CompressionConfig(CompressionType.SNAPPY.id, 0);
            case "gzip" -> new CompressionConfig(CompressionType.GZIP.id, (int) getNumber("compression.gzip.level"));
            case "lz4" -> new CompressionConfig(CompressionType.LZ4.id, (int) getNumber("compression.lz4.level"));
            case "zstd" -> new CompressionConfig(CompressionType.ZSTD.id, (int) getNumber("compression.zstd.level"));
            default -> null;
        };
    }

    private long getTotalLimit(String name) {
        return Math.max(-1, getNumber(name));
    }

    private long getLocalLimit(String totalName) {
        String localName = "local." + totalName;
        long localLimit = getNumber(localName);
        long totalLimit = getTotalLimit(totalName);
        if (localLimit == SAME_AS_TOTAL) {
            return totalLimit;
        }
        if (totalLimit == -1 || (localLimit != -1 && localLimit <= totalLimit)) {
            return localLimit;
        }
        if (explicitSettings.containsKey(localName)) {
            throw createError("%s=%d%s must not exceed %s=%d"
                    .formatted(localName, localLimit, localLimit == -1 ? " (unlimited)" : "", totalName, totalLimit));
        }
        return totalLimit;
    }

    private long getNumber(String name) {
        return Long.parseLong(getValue(name));
    }

    private String getValue(String name) {
        return explicitSettings.getOrDefault(name, getDefinition(name).defaultValue());
    }

    private static void validateSetting(String name, @Nullable String value) {
        Definition definition = getDefinition(name);
        if (value == null) {
            throw createError("Null value not supported for topic configs: " + name);
        }
        if (value.length() > MAX_VALUE_LENGTH) {
            throw createError("The value of %s has %d characters; the limit is %d"
                    .formatted(name, value.length(), MAX_VALUE_LENGTH));
        }
        try {
            definition.validator().ensureValid(name, ConfigDef.parseType(name, value, definition.type()));
        } catch (ConfigException e) {
            throw createError(String.valueOf(e.getMessage()));
        }
    }

    private static Definition getDefinition(String name) {
        Definition definition = DEFINITIONS.get(name);
        if (definition == null) {
            throw createError("Unknown topic config name: " + name);
        }
        return definition;
    }

    private static Definition defineFixedSetting(String name, ConfigDef.Type type, String fixedValue, String reason) {
        return new Definition(name, type, fixedValue, (_, value) -> {
            String text = ConfigDef.convertToString(value, type);
            if (!fixedValue.equalsIgnoreCase(text)) {
                throw new ConfigException(name, text, "Value must be %s: %s".formatted(fixedValue, reason));
            }
        });
    }

    private static SortedMap<String, Definition> indexDefinitions(Definition... definitions) {
        SortedMap<String, Definition> definitionsByName = new TreeMap<>();
        for (Definition definition : definitions) {
            definitionsByName.put(definition.name(), definition);
        }
        return Collections.unmodifiableSortedMap(definitionsByName);
    }

    private static RequestException createError(String message) {
        return new RequestException(Errors.INVALID_CONFIG, message);
    }
}
