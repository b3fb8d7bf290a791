package io.tierlog.metadata;

import org.apache.kafka.common.config.ConfigDef;

/** One topic setting, as DescribeConfigs reports it; {@code explicit} is whether a user set it. */
public record SettingDescription(
        String name, ConfigDef.Type type, String value, String defaultValue, boolean explicit) {}
