package io.tierlog.common.config;

import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** One key of a node's configuration; {@code parser} throws {@link IllegalArgumentException} with the expected form. */
record Setting<T>(String key, Function<String, T> parser) {
    static final String ENVIRONMENT_PREFIX = "TIERLOG_";

    String getEnvironmentName() {
        return ENVIRONMENT_PREFIX + key.toUpperCase(Locale.ROOT).replace('.', '_');
    }

    /** Returns the parsed value, or nothing if the key is absent or its value is blank. */
    Optional<T> findValue(Map<String, String> values) {
        String value = values.getOrDefault(key, "").strip();
        try {
            if (value.matches("(?s)[\"'].*|.*\\s#.*")) {
                throw new IllegalArgumentException("a value takes no quotes, and a comment needs a line of its own");
            }
            return value.isEmpty() ? Optional.empty() : Optional.of(parser.apply(value));
        } catch (IllegalArgumentException e) {
            // Neither the message nor a cause may repeat the credentials in a URL.
            throw new ConfigException("Invalid setting %s=%s: %s"
                    .formatted(key, value, e.getMessage())
                    .replaceAll("://\\S*@", "://(hidden)@"));
        }
    }

    T getRequiredValue(Map<String, String> values) {
        return findValue(values)
                .orElseThrow(() -> new ConfigException("Missing setting %s: set it in the configuration file or as %s"
                        .formatted(key, getEnvironmentName())));
    }
}
