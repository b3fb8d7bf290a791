package io.tierlog.common;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A TCP address. An IPv6 {@code host} has no brackets. */
public record Endpoint(String host, int port) {
    public static final int MAX_PORT = 65_535;
    private static final Pattern PATTERN = Pattern.compile("(?:\\[([\\w:.%]+)]|([\\w.-]+)):(\\d{1,5})");

    /** Parses {@code host:port} or {@code [IPv6 address]:port}, or throws {@link IllegalArgumentException}. */
    public static Endpoint parse(String text) {
        Matcher matcher = PATTERN.matcher(text.strip());
        int port = matcher.matches() ? Integer.parseInt(matcher.group(3)) : 0;
        if (port < 1 || port > MAX_PORT) {
            throw new IllegalArgumentException(
                    "expected host:port with a port from 1 to %d, but got '%s'".formatted(MAX_PORT, text));
        }
        return new Endpoint(matcher.group(1) != null ? matcher.group(1) : matcher.group(2), port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
