package io.tierlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.config.ProcessBudget;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListenerConfigTest {
    @ParameterizedTest
    @CsvSource({"1024,false,12288", "4096,false,49152", "1024,true,2986", "4096,true,11946"})
    void limitsConnectionsByTheInputThatTheyReadWithoutAReservation(
            long memoryMib, boolean usesTls, int expectedCount) {
        ProcessBudget budget =
                ProcessBudget.divideLimits((memoryMib << 20) * 5 / 8, (memoryMib << 20) * 3 / 8, 1 << 20, 2);

        ListenerConfig config = ListenerConfig.createDefault(2, budget, usesTls);

        assertThat(config.maxConnections()).isEqualTo(expectedCount);
        assertThat((long) config.maxConnections() * config.connectionInputBytes())
                .isLessThanOrEqualTo(config.maxFrameBytes() / 2);
    }
}
