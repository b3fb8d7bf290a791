package io.tierlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class JvmOptionsTest {
    @Test
    void givesBrokersFourGibibytesIfTheMachineHasThem() {
        JvmOptions options = new JvmOptions(Map.of());
        assertThat(options.chooseBrokerMemoryMib(23_000, 3)).isEqualTo(4096);
        assertThat(options.chooseBrokerMemoryMib(8000, 3)).isEqualTo(1600);
        assertThat(options.chooseBrokerMemoryMib(8000, 45)).isEqualTo(512);
    }

    @Test
    void appliesEnvironmentOverrides() {
        JvmOptions options = new JvmOptions(
                Map.of(JvmOptions.BROKER_MEMORY_VARIABLE, "4096", JvmOptions.EXTRA_OPTIONS_VARIABLE, " -Da=1  -Db=2"));
        assertThat(options.getBrokerOptions(3))
                .endsWith("-Xmx1536m", "-XX:MaxDirectMemorySize=2560m", "-Da=1", "-Db=2");
        assertThatThrownBy(() -> new JvmOptions(Map.of(JvmOptions.BROKER_MEMORY_VARIABLE, "4g")).getBrokerOptions(3))
                .hasMessageContainingAll(JvmOptions.BROKER_MEMORY_VARIABLE, "'4g'");
    }
}
