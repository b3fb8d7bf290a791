package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.tiering.scrub.ScrubConfig;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class SegmentClosingTest {
    @Test
    void closesOnlyAFewLargeSegmentsAtATimeUnderModeratePressure() {
        int partitionCount = 20;
        TieringConfig config = TieringFixture.createTieringConfig(
                TestBroker.DIRECTORY, OptionalLong.of(4 << 20), ScrubConfig.DISABLED);
        TieringFixture fixture = new TieringFixture(1, "events", partitionCount, config);
        fixture.store.setOutage(true);
        for (int batchCount = 0; fixture.leader.shard.getDiskPressure() < 0.35; batchCount++) {
            fixture.appendRecord(batchCount % partitionCount, 2000);
            fixture.leader.commitLog(batchCount % partitionCount);
        }
        fixture.simulation.runFor(Duration.ofSeconds(5));
        assertThat(countPartitionsWithClosedSegment(fixture)).isBetween(1L, 6L);

        fixture.store.setOutage(false);
        fixture.simulation.runUntil(() -> fixture.leader.shard.getDiskPressure() < 0.25, Duration.ofSeconds(20));
        fixture.simulation.runFor(Duration.ofSeconds(20));
        assertThat(fixture.leader.shard.getDiskPressure()).isGreaterThan(0.1f);
    }

    private static long countPartitionsWithClosedSegment(TieringFixture fixture) {
        return fixture.leader.logs.stream()
                .filter(log -> log.getSegments().getFirst().isClosed())
                .count();
    }
}
