package io.tierlog.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupSynchronizerTest {
    @ParameterizedTest(name = "{4}")
    @CsvSource({
        "50, , , true, a new group",
        "60, 50, 50, true, progress in the source",
        "10, 50, 50, true, a rewind in the source",
        "50, 50, 70, false, progress in this cluster",
        "50, 50, 10, false, a rewind in this cluster",
        "50, , 70, false, progress in this cluster before a failover",
        "60, , 50, true, progress in the source during a failover"
    })
    void copiesOnlyTheChangesOfTheSource(
            long source, Long applied, Long current, boolean expected, String description) {
        assertThat(GroupSynchronizer.needsCopy(
                        new OffsetAndMetadata(source),
                        applied == null ? null : new OffsetAndMetadata(applied),
                        current == null ? null : new OffsetAndMetadata(current)))
                .as(description)
                .isEqualTo(expected);
    }
}
