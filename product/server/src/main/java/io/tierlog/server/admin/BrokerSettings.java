package io.tierlog.server.admin;

import io.tierlog.common.config.NodeConfig;
import io.tierlog.metadata.SettingDescription;
import io.tierlog.metadata.TopicConfig;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.config.ConfigDef;
import org.jspecify.annotations.Nullable;

/** Describes a broker's configuration, and the topic defaults under the names of Kafka's broker settings. */
final class BrokerSettings {
    private static final int DEFAULT_REPLICATION_FACTOR = 3;

    /** The name of Kafka's broker setting for each topic setting that tools read from brokers. */
    private static final Map<String, String> BROKER_NAMES = Map.ofEntries(
            Map.entry("cleanup.policy", "log.cleanup.policy"),
            Map.entry("compression.type", "compression.type"),
            Map.entry("local.retention.bytes", "log.local.retention.bytes"),
            Map.entry("local.retention.ms", "log.local.retention.ms"),
            Map.entry("max.message.bytes", "message.max.bytes"),
            Map.entry("message.timestamp.type", "log.message.timestamp.type"),
            Map.entry("min.insync.replicas", "min.insync.replicas"),
            Map.entry("remote.storage.enable", "remote.log.storage.system.enable"),
            Map.entry("retention.bytes", "log.retention.bytes"),
            Map.entry("retention.ms", "log.retention.ms"),
            Map.entry("segment.bytes", "log.segment.bytes"),
            Map.entry("segment.jitter.ms", "log.roll.jitter.ms"),
            Map.entry("segment.ms", "log.roll.ms"),
            Map.entry("unclean.leader.election.enable", "unclean.leader.election.enable"));

    private final SortedMap<String, SettingDescription> settings = new TreeMap<>();

    private BrokerSettings() {}

    /** Returns the settings in name order; {@code explicit} marks those of the node's configuration. */
    static List<SettingDescription> describeSettings(NodeConfig config) {
        BrokerSettings result = new BrokerSettings();
        result.addNodeSettings(config);
        result.addSetting(
                "auto.create.topics.enable",
                ConfigDef.Type.BOOLEAN,
                config.autoCreateTopics(),
                config.autoCreateTopics());
        result.addSetting("delete.topic.enable", ConfigDef.Type.BOOLEAN, true, false);
        result.addSetting("default.replication.factor", ConfigDef.Type.INT, DEFAULT_REPLICATION_FACTOR, false);
        result.addSetting("num.partitions", ConfigDef.Type.INT, 1, false);
        for (SettingDescription setting :
                TopicConfig.parseSettings(Map.of()).describeSettings(DEFAULT_REPLICATION_FACTOR)) {
            String brokerName = BROKER_NAMES.get(setting.name());
            if (brokerName != null) {
                result.addSetting(brokerName, setting.type(), setting.value(), false);
            }
        }
        return List.copyOf(result.settings.values());
    }

    private void addNodeSettings(NodeConfig config) {
        addSetting("node.id", ConfigDef.Type.INT, config.nodeId(), true);
        addSetting("broker.id", ConfigDef.Type.INT, config.nodeId(), true);
        addSetting("broker.rack", ConfigDef.Type.STRING, config.rack(), true);
        addSetting("log.dirs", ConfigDef.Type.LIST, config.dataDirectory(), true);
        addSetting(
                "listeners",
                ConfigDef.Type.LIST,
                config.security().getClientProtocol() + "://" + config.listenAddress(),
                true);
        addSetting(
                "advertised.listeners",
                ConfigDef.Type.LIST,
                config.security().getClientProtocol() + "://" + config.advertisedAddress(),
                true);
        addSetting("replication.port", ConfigDef.Type.INT, config.replication().port(), true);
        addSetting("http.port", ConfigDef.Type.INT, config.httpPort(), true);
        addSetting("store.bucket", ConfigDef.Type.STRING, config.store().bucket(), true);
        addSetting("store.endpoint", ConfigDef.Type.STRING, config.store().endpoint(), true);
        addSetting("store.region", ConfigDef.Type.STRING, config.store().region(), true);
        addSetting("local.capacity.bytes", ConfigDef.Type.LONG, config.localCapacityBytes(), true);
        addSetting("scrub.bytes.per.second", ConfigDef.Type.LONG, config.scrub().bytesPerSecond(), true);
        addSetting(
                "scrub.interval.ms",
                ConfigDef.Type.LONG,
                config.scrub().interval().toMillis(),
                true);
        addSetting(
                "offsets.retention.ms",
                ConfigDef.Type.LONG,
                config.offsetsRetention().toMillis(),
                true);
        addSetting(
                "transaction.max.timeout.ms",
                ConfigDef.Type.INT,
                config.maxTransactionTimeout().toMillis(),
                true);
        addSetting("shard.count", ConfigDef.Type.INT, config.shardCount(), true);
        addSetting(
                "producer.id.expiration.ms",
                ConfigDef.Type.LONG,
                config.producerIdExpiration().toMillis(),
                true);
    }

    private void addSetting(String name, ConfigDef.Type type, @Nullable Object value, boolean explicit) {
        if (value != null) {
            settings.put(name, new SettingDescription(name, type, value.toString(), value.toString(), explicit));
        }
    }
}
