package io.tierlog.common.config;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** Reads the unparsed settings of a properties file and of environment variables. */
final class ConfigSources {
    /** Variables of the launch script and the tests, and those that Kubernetes defines for a service named tierlog (one more has a value that starts with {@code tcp://}). */
    private static final String RESERVED_VARIABLES =
            "TIERLOG_(HOME|(JAVA|LOG|TEST)_.*|(.*_)?(SERVICE_(HOST|PORT.*)|PORT_\\d+_.*))";

    private ConfigSources() {}

    static Map<String, String> readFile(Path file) {
        Properties properties = new Properties();
        try {
            properties.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
        } catch (NoSuchFileException e) {
            throw new ConfigException("Configuration file " + file + " does not exist", e);
        } catch (CharacterCodingException e) {
            throw new ConfigException("Configuration file " + file + " is not encoded in UTF-8", e);
        } catch (IOException | IllegalArgumentException e) {
            throw new ConfigException("Cannot read configuration file " + file + ": " + e, e);
        }
        Map<String, String> values = new TreeMap<>();
        properties.forEach((key, value) -> values.put((String) key, (String) value));
        return values;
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
