package io.tierlog.benchmark.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class MethodConfigTest {
    @Test
    void ratesSecondsShortensOnlyTheListedRates() {
        MethodConfig method =
                CommandLine.populateCommand(new MethodConfig(), "--search", "--rates=100", "--rates-seconds=20");

        assertThat(method.getStepSeconds(0)).isEqualTo(20);
        assertThat(method.getRequiredWindowCount(20)).isEqualTo(1);
        assertThat(method.getStepSeconds(1)).isEqualTo(90);
        assertThat(method.getRequiredWindowCount(90)).isEqualTo(2);
    }
}
