package io.tierlog.objectformat;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TailKeyTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);
    private static final String PREFIX = "tail/00000000-0000-0001-0000-000000000002/";

    @ParameterizedTest
    @CsvSource({
        "0, 0/0000000000000007/000000000042",
        "15, f/0000000000000007/000000000042",
        ", 0000000000000007_000000000042"
    })
    void formatsAndParsesTheKeysOfEachFeatureLevel(Integer slot, String suffix) {
        TailKey key = new TailKey(CLUSTER_ID, slot, 7, 42);

        assertThat(key.formatKey()).isEqualTo(PREFIX + suffix);
        assertThat(TailKey.parseKey(PREFIX + suffix)).isEqualTo(key);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "probe",
                "0/0000000000000007_000000000042",
                "0000000000000007/000000000042",
                "10/0000000000000007/000000000042"
            })
    void rejectsOtherKeys(String suffix) {
        assertThat(TailKey.parseKey(PREFIX + suffix)).isNull();
    }
}
