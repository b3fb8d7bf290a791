package io.tierlog.cli.support;

import java.time.DateTimeException;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.OptionalLong;

/** Parses the times of command line options. */
public final class Timestamps {
    public static final String SYNTAX = "a time with a zone, such as 2026-05-01T08:00:00Z or '2026-05-01 10:00+02:00'";

    /** RFC 3339 and ISO 8601. The lenient offset also accepts +02 and +0200. */
    private static final DateTimeFormatter FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .appendPattern("['T'][' ']")
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendPattern("[' ']")
            .parseLenient()
            .optionalStart()
            .appendOffset("+HH", "Z")
            .optionalEnd()
            .optionalStart()
            .appendOffset("+HH", "UTC")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private Timestamps() {}

    /** Returns the timestamp for ListOffsets, in which negative ones have other meanings; nothing if {@code text} is invalid. */
    public static OptionalLong parseTimestampMs(String text) {
        try {
            return OptionalLong.of(Math.max(
                    0, ZonedDateTime.parse(text.strip(), FORMAT).toInstant().toEpochMilli()));
        } catch (DateTimeException | ArithmeticException _) {
            return OptionalLong.empty();
        }
    }
}
