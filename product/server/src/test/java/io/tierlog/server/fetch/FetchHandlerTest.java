package io.tierlog.server.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchHandlerTest {
    @ParameterizedTest
    @CsvSource({"-1,0", "299999,299999", "300000,300000", "300001,300000", "2147483647,300000"})
    void limitsTheWaitToFiveMinutes(int requestedWaitMs, int expectedWaitMs) {
        assertThat(FetchHandler.limitWaitMs(requestedWaitMs)).isEqualTo(expectedWaitMs);
    }
}
