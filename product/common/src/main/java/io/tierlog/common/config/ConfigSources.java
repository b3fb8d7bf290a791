package io.tierlog.common.config;

import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** Reads the unparsed settings of a properties file and of environment variables. */
final class ConfigSources {
    /** Variables of the launch script and the tests, and those that Kubernetes defines for a service named tierlog (one more has a value that starts with {@code tcp://}). */
    private static final String RESERVED_VARIABLES =
            "TIERLOG_(HOME|(JAVA|LOG|TEST)_.*|(.*_)?(SERVICE_(HOST|PORT.*)|PORT_\\d+_.*))";

    private ConfigSources() {}

    static Map<String, String> readFile(Path file) {
        return TypedInput.readUniqueProperties("Configuration file", file);
    }

    static Map<String, String> readEnvironment(Map<String, String> environment) {
        Map<String, String> keysByVariable = new TreeMap<>();
        Settings.ALL.forEach(setting -> keysByVariable.put(setting.getEnvironmentName(), setting.key()));
        Map<String, String> values = new TreeMap<>();
        environment.forEach((name, value) -> {
            String key = keysByVariable.get(name);
            if (key != null) {
                values.put(key, value);
            } else if (name.startsWith(Setting.ENVIRONMENT_PREFIX)
                    && !name.matches(RESERVED_VARIABLES)
                    && !value.startsWith("tcp://")) {
                throw createUnknownSettingException(name, value, keysByVariable.keySet());
            }
        });
        return values;
    }

    static ConfigException createUnknownSettingException(String name, String value, Collection<String> knownNames) {
        boolean isSecret = name.matches("(?i).*(secret|password|token|key|credential|jaas).*");
        return new ConfigException("Unknown setting %s=%s; the settings are %s"
                .formatted(name, isSecret ? "(hidden)" : value.strip(), String.join(", ", knownNames)));
    }
}
