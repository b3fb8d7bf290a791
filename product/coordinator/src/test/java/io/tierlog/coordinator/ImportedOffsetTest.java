package io.tierlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.Link;
import io.tierlog.metadata.TopicLink;
import java.time.Duration;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImportedOffsetTest {
    private static final String GROUP_ID = "billing";

    private final FakeBroker broker = new FakeBroker();

    @BeforeEach
    void linkTopic() {
        broker.setLinkState(TopicLink.State.FOLLOWING);
    }

    @ParameterizedTest(name = "{4}")
    @CsvSource({
        ", , 50, 50, a new group",
        "50, , 60, 60, progress in the source",
        "50, , 10, 10, a reset in the source",
        "50, 70, 50, 70, progress in this cluster",
        "50, 10, 50, 10, a reset in this cluster",
        "50, 70, 60, 60, a change in both clusters",
        ", 70, 50, 70, progress in this cluster before the first import",
        ", 50, 60, 60, progress in the source before the first import"
    })
    void appliesOnlyTheChangesOfTheSourceAfterAFailover(
            Long importedOffset, Long localOffset, long sourceOffset, long expectedOffset, String description) {
        if (importedOffset != null) {
            assertThat(importOffset(importedOffset)).isEqualTo(Errors.NONE);
        }
        if (localOffset != null) {
            broker.await(broker.commitOffset(GROUP_ID, localOffset));
        }
        broker.failOver();

        assertThat(importOffset(sourceOffset)).isEqualTo(Errors.NONE);
        assertThat(broker.await(broker.fetchOffset(GROUP_ID))).as(description).isEqualTo(expectedOffset);
        assertThat(fetchImportedOffset()).isEqualTo(sourceOffset);
    }

    @Test
    void keepsTheImportedOffsetInACheckpoint() {
        importOffset(50);
        long importEndOffset = broker.batches.lastKey() + 1;
        broker.advanceClusterTime(Duration.ofMinutes(2));
        broker.await(broker.commitOffset(GROUP_ID, 10));
        broker.runFor(1000);
        broker.uploadLog();
        broker.runFor(61_000);
        assertThat(broker.logStartOffset).isGreaterThanOrEqualTo(importEndOffset);
        broker.failOver();

        importOffset(50);
        assertThat(broker.await(broker.fetchOffset(GROUP_ID))).isEqualTo(10);
    }

    @Test
    void writesNothingForAnUnchangedOffset() {
        importOffset(50);
        long lastOffset = broker.batches.lastKey();
        importOffset(50);
        assertThat(broker.batches.lastKey()).isEqualTo(lastOffset);
    }

    @Test
    void importsADeletedGroupAgainAndReleasesItsMemory() {
        double emptyUsageRatio = broker.getUsageRatio();
        importOffset(50);
        broker.await(broker.coordinator.deleteGroup(GROUP_ID, broker.createSender()));
        broker.runFor(Duration.ofMinutes(20).toMillis());
        assertThat(broker.getUsageRatio()).isEqualTo(emptyUsageRatio);

        importOffset(50);
        assertThat(broker.await(broker.fetchOffset(GROUP_ID))).isEqualTo(50);
    }

    @Test
    void dropsTheImportedOffsetWithItsLink() {
        importOffset(50);
        broker.setTopic(FakeBroker.TOPIC, 6);
        broker.failOver();

        assertThat(fetchImportedOffset()).isEqualTo(-1);
        assertThat(broker.await(broker.fetchOffset(GROUP_ID))).isEqualTo(50);
    }

    @Test
    void refusesAnImportAfterThePromotion() {
        importOffset(50);
        broker.setLinkState(TopicLink.State.PROMOTED);

        assertThat(importOffset(60)).isEqualTo(Errors.POLICY_VIOLATION);
        assertThat(fetchImportedOffset()).isEqualTo(50);
    }

    private Errors importOffset(long offset) {
        broker.clientId = Link.OFFSETS_CLIENT_ID;
        var response = broker.await(broker.commitOffset(GROUP_ID, offset));
        broker.clientId = "client";
        return Errors.forCode(
                response.topics().getFirst().partitions().getFirst().errorCode());
    }

    private long fetchImportedOffset() {
        var request = new OffsetFetchRequestGroup().setGroupId(GROUP_ID).setTopics(null);
        return broker.await(broker.coordinator.fetchImportedOffsets(request))
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .committedOffset();
    }
}
