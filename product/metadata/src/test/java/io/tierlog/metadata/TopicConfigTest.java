package io.tierlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.RequestException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicConfigTest {
    @Test
    void hasTheDocumentedDefaults() {
        assertThat(TopicConfig.parseSettings(Map.of()))
                .isEqualTo(new TopicConfig(
                        new TreeMap<>(),
                        2,
                        268_435_456,
                        900_000,
                        0,
                        15_552_000_000L,
                        -1,
                        21_600_000,
                        -1,
                        1_048_588,
                        false,
                        Long.MAX_VALUE,
                        Long.MAX_VALUE,
                        null,
                        null,
                        false,
                        false));
    }

    @Test
    void acceptsEveryDefaultAsAnExplicitSetting() {
        Map<String, String> settings = TopicConfig.parseSettings(Map.of()).describeSettings(3).stream()
                .collect(Collectors.toMap(SettingDescription::name, SettingDescription::value));
        assertThat(TopicConfig.parseSettings(settings).describeSettings(3))
                .isNotEmpty()
                .allMatch(SettingDescription::explicit);
    }

    @Test
    void limitsLocalRetentionToTheTotal() {
        TopicConfig config = TopicConfig.parseSettings(
                Map.of("retention.ms", " 5000 ", "retention.bytes", "100", "message.timestamp.type", "logappendtime"));
        assertThat(config.localRetentionMs()).isEqualTo(5000);
        assertThat(config.localRetentionBytes()).isEqualTo(100);
        assertThat(config.useLogAppendTime()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "segment.bytes,65535",
        "segment.bytes,3000000000",
        "retention.ms,soon",
        "retention.ms,-2",
        "min.insync.replicas,0",
        "cleanup.policy,archive",
        "min.cleanable.dirty.ratio,1.5",
        "remote.storage.enable,false",
        "unclean.leader.election.enable,true",
        "local.retention.ms,15552000001",
        "local.retention.ms,-1",
        "max.message.bytes,16777217",
        "compression.type,brotli",
        "message.timestamp.type,Now"
    })
    void namesTheInvalidValue(String name, String value) {
        assertThatExceptionOfType(RequestException.class)
                .isThrownBy(() -> TopicConfig.parseSettings(Map.of(name, value)))
                .withMessageContainingAll(name, value)
                .extracting(RequestException::getError)
                .isEqualTo(Errors.INVALID_CONFIG);
    }

    @Test
    void appliesRetentionOnlyUnderTheDeletePolicy() {
        TopicConfig compacted = TopicConfig.parseSettings(Map.of("cleanup.policy", "Compact", "retention.bytes", "5"));
        TopicConfig both = TopicConfig.parseSettings(Map.of("cleanup.policy", "compact, delete", "retention.ms", "7"));

        assertThat(List.of(compacted.retentionMs(), compacted.retentionBytes(), both.retentionMs()))
                .containsExactly(-1L, -1L, 7L);
        assertThat(compacted.compaction())
                .isEqualTo(both.compaction())
                .isEqualTo(new CompactionConfig(86_400_000, 0, Long.MAX_VALUE, 0.5));
        assertThatThrownBy(() -> TopicConfig.parseSettings(Map.of(
                        "cleanup.policy", "compact", "min.compaction.lag.ms", "9", "max.compaction.lag.ms", "8")))
                .hasMessageContaining("min.compaction.lag.ms=9");
    }

    @Test
    void refusesUnknownAndNullSettings() {
        assertThatThrownBy(() -> TopicConfig.parseSettings(Map.of("retention.days", "1")))
                .hasMessageContaining("retention.days");
        assertThatThrownBy(() -> TopicConfig.parseSettings(Collections.singletonMap("retention.ms", null)))
                .isInstanceOf(RequestException.class);
    }
}
