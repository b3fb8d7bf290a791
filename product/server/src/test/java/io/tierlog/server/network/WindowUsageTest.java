package io.tierlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowUsageTest {
    @ParameterizedTest
    @CsvSource({
        "5, 5, 7, true",
        "1, 1, 7, true",
        "5, 5, 6, false",
        "5, 4, 20, false",
        "6, 6, 20, false",
        "1, 0, 20, false"
    })
    void inspectsOneRequestPerSweepOfAFullWindow(
            int windowSize, int inFlightCount, int sweepCount, boolean expectsInspection) {
        WindowUsage usage = new WindowUsage();
        usage.recordRequest(windowSize);

        for (int sweep = 0; sweep < sweepCount; sweep++) {
            usage.recordSweep(inFlightCount);
        }

        assertThat(usage.recordRequest(1)).isEqualTo(expectsInspection);
        assertThat(usage.recordRequest(1)).isFalse();
    }
}
