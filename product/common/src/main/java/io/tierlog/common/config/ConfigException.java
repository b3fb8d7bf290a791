package io.tierlog.common.config;

/** A configuration that cannot be used. The message names the setting and its value, and is meant for the operator. */
public final class ConfigException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public ConfigException(String message) {
        super(message);
    }

    public ConfigException(String message, Throwable cause) {
        super(message, cause);
    }
}
