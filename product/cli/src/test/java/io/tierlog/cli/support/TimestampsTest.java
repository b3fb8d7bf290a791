package io.tierlog.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "2026-05-01T08:00:00Z",
                "2026-05-01t08:00:00z",
                "2026-05-01 08:00:00+00:00",
                "2026-05-01T10:00:00+0200",
                "2026-05-01 10:00+02",
                "2026-05-01 13:30:00.000 +0530",
                "2026-05-01T02:30:00-05:30",
                "2026-05-01 08:00:00 UTC",
                " 2026-05-01T08:00:00Z "
            })
    void parsesCommonSpellings(String text) {
        assertThat(Timestamps.parseTimestampMs(text))
                .hasValue(Instant.parse("2026-05-01T08:00:00Z").toEpochMilli());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2026-05-01 08:00:00",
                "2026-05-01",
                "01/05/2026 08:00Z",
                "2026-02-30T08:00:00Z",
                "2026-05-01T08:00:00+02:00 UTC",
                "2026-05-01 08:00:00 CST",
                "+999999999-05-01T08:00:00Z"
            })
    void refusesAmbiguousOrInvalidTime(String text) {
        assertThat(Timestamps.parseTimestampMs(text)).isEmpty();
    }
}
