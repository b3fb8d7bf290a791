package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.tiering.scrub.ScrubConfig;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(strings = {"retention.ms=200000", "segment.ms=200000"})
    void staggersSegmentsOfEqualAge(String setting) {
        TieringFixture fixture = new TieringFixture(1, 40, setting);
        fixture.store.setOutage(true);
        appendToAllPartitions(fixture, 100);
        fixture.simulation.runFor(Duration.ofSeconds(95));
        assertThat(countPartitionsWithClosedSegment(fixture)).isZero();
        fixture.simulation.runFor(Duration.ofSeconds(55));
        assertThat(countPartitionsWithClosedSegment(fixture)).isBetween(10L, 30L);
        fixture.simulation.runFor(Duration.ofSeconds(51));
        assertThat(countPartitionsWithClosedSegment(fixture)).isEqualTo(40);
    }

    @Test
    void staggersTheFirstSegmentsOfEqualSize() {
        TieringFixture fixture = new TieringFixture(1, 40, "segment.bytes=" + (32 << 20));
        appendToAllPartitions(fixture, 100);
        appendToAllPartitions(fixture, 15 << 20);
        assertThat(countPartitionsWithClosedSegment(fixture)).isZero();
        appendToAllPartitions(fixture, 24 << 20);
        assertThat(countPartitionsWithClosedSegment(fixture)).isBetween(10L, 30L);
    }

    /** Appends a small batch, for which the closer is told {@code declaredBytes}. */
    private static void appendToAllPartitions(TieringFixture fixture, int declaredBytes) {
        fixture.leader.runOnShard(() -> fixture.leader.tieredLogs.forEach(log -> log.prepareAppend(declaredBytes)));
        for (int partition = 0; partition < fixture.leader.logs.size(); partition++) {
            fixture.appendRecord(partition, 100);
        }
    }

    private static long countPartitionsWithClosedSegment(TieringFixture fixture) {
        return fixture.leader.logs.stream()
                .filter(log -> log.getSegments().getFirst().isClosed())
                .count();
    }
}
