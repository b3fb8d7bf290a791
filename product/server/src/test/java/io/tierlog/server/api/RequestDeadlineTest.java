package io.tierlog.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.io.Clock;
import io.tierlog.simulatedio.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestDeadlineTest {
    @ParameterizedTest
    @CsvSource({"-1,5000", "0,5000", "1,1", "300000,300000", "300001,300000"})
    void limitsTheTimeout(int requestedMs, long expectedMs) {
        Clock clock = new Simulation(1).createNode("broker").start().clock();

        RequestDeadline deadline = new RequestDeadline(clock, requestedMs);

        assertThat(deadline.getRemainingNanos()).isEqualTo(expectedMs * 1_000_000);
        assertThat(deadline.createRefusal("the change was not attempted"))
                .hasMessageContaining("timeoutMs=" + expectedMs);
    }
}
