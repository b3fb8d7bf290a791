package io.tierlog.server.admin;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.access.Permissions;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;

/** What the requests that describe and alter settings have in common. */
final class ConfigResources {
    private ConfigResources() {}

    /** Returns the type of a resource that has settings, or throws {@link RequestException}. */
    static ConfigResource.Type requireSupportedType(byte typeId) {
        ConfigResource.Type type = ConfigResource.Type.forId(typeId);
        if (type != ConfigResource.Type.TOPIC && type != ConfigResource.Type.BROKER) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "Tierlog has settings for topics and brokers, but not for resourceType=" + type);
        }
        return type;
    }

    static void requirePermission(Permissions permissions, byte typeId, String name, AclOperation operation) {
        if (typeId == ConfigResource.Type.TOPIC.id()) {
            permissions.requireTopic(name, operation);
        } else {
            permissions.requireCluster(operation);
        }
    }

    static String requireValue(String name, @Nullable String value) {
        if (value == null) {
            throw new RequestException(Errors.INVALID_CONFIG, "Null value not supported for topic configs: " + name);
        }
        return value;
    }

    static byte getSource(ConfigResource.Type type, boolean explicit) {
        if (!explicit) {
            return ConfigSource.DEFAULT_CONFIG.id();
        }
        return (type == ConfigResource.Type.TOPIC ? ConfigSource.TOPIC_CONFIG : ConfigSource.STATIC_BROKER_CONFIG).id();
    }
}
