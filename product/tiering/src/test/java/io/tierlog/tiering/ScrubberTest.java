package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.storage.LocalSegment;
import io.tierlog.tiering.scrub.ScrubConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ScrubberTest {
    private static final ScrubConfig FAST_CONFIG = new ScrubConfig(1 << 20, Duration.ofSeconds(5));
    private static final Duration SEVERAL_PASSES = Duration.ofSeconds(30);

    private TieringFixture fixture;
    private SimulatedBucket bucket;

    enum Damage {
        CHUNK,
        FOOTER,
        TRUNCATION,
        LOSS
    }

    /** The sizes give an object of one PUT and a multipart object. */
    @ParameterizedTest
    @CsvSource({"CHUNK, 2", "CHUNK, 30", "FOOTER, 2", "FOOTER, 30", "TRUNCATION, 30", "LOSS, 2", "LOSS, 30"})
    void restoresTheCommittedBytes(Damage damage, int batchCount) {
        uploadSegments(FAST_CONFIG, 3, batchCount);
        String key = getKey(1);
        byte[] expectedBytes = bucket.findObject(key).clone();

        damageObject(key, damage);
        fixture.simulation.runFor(SEVERAL_PASSES);

        assertThat(bucket.findObject(key)).isEqualTo(expectedBytes);
        assertThat(fixture.leader.getMetric("scrub_repaired_objects_total")).isEqualTo(1);
        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).isEmpty();
        assertThat(bucket.getOpenUploads()).isEmpty();
    }

    /** The pass's report starts a recheck of the damage while the slow repair is still running. */
    @Test
    void repairsAnObjectOnceWhenTwoChecksFindItsDamage() {
        uploadSegments(FAST_CONFIG, 1, 30);
        fixture.simulation.runFor(SEVERAL_PASSES);
        fixture.store.setUploadBytesPerSecond(500);

        damageObject(getKey(0), Damage.CHUNK);
        fixture.simulation.runFor(Duration.ofMinutes(3));

        assertThat(fixture.leader.getMetric("scrub_repaired_objects_total")).isEqualTo(1);
    }

    @Test
    void repairsAChunkAfterARestartFromTheStoredFooter() {
        uploadSegments(FAST_CONFIG, 3, 30);
        byte[] expectedBytes = bucket.findObject(getKey(0)).clone();
        fixture.changeEpoch(true);

        damageObject(getKey(0), Damage.CHUNK);
        fixture.simulation.runFor(SEVERAL_PASSES);

        assertThat(bucket.findObject(getKey(0))).isEqualTo(expectedBytes);
    }

    @Test
    void keepsTheLocalCopyOfAnObjectThatItCannotReproduce() {
        uploadSegments(FAST_CONFIG, 3, 2);
        fixture.changeEpoch(true);
        String key = getKey(1);
        byte[] originalBytes = bucket.findObject(key).clone();

        damageObject(key, Damage.LOSS);
        fixture.simulation.runFor(SEVERAL_PASSES);
        fixture.alterSettings("local.retention.ms=1");
        fixture.simulation.runFor(SEVERAL_PASSES);

        assertThat(bucket.findObject(key)).isNull();
        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).containsExactly(key);
        assertThat(fixture.leader.logs.getFirst().getStartOffset())
                .isEqualTo(fixture.listEntries(0).get(1).startOffset());
        fixture.checkHistory(0, 4096);

        bucket.putObject(key, originalBytes);
        fixture.waitUntilEvicted();
    }

    /** 160 objects exceed the broker's own list of damage, and a restart empties that list. */
    @ParameterizedTest
    @CsvSource({"1, true", "160, false"})
    void keepsTheLocalCopiesOfMissingObjectsUntilTheyReturn(int segmentCount, boolean restartsBroker) {
        uploadSegments(new ScrubConfig(1 << 20, Duration.ofDays(7)), segmentCount, 2);
        fixture.changeEpoch(true);
        Map<String, byte[]> objects = new HashMap<>();
        for (int index = 0; index < segmentCount; index++) {
            objects.put(getKey(index), bucket.findObject(getKey(index)));
        }
        objects.keySet().forEach(bucket::removeObject);
        fixture.simulation.runFor(Duration.ofMinutes(9));

        if (restartsBroker) {
            fixture.changeEpoch(true);
        }
        fixture.alterSettings("local.retention.ms=1");
        fixture.simulation.runFor(SEVERAL_PASSES);
        assertThat(fixture.leader.logs.getFirst().getStartOffset()).isZero();
        fixture.checkHistory(0, 4096);

        objects.forEach(bucket::putObject);
        fixture.simulation.runFor(Duration.ofMinutes(11));
        fixture.waitUntilEvicted();
    }

    @Test
    void retainsTheLastCopyBeforeItEvictsALaterDamagedSegment() {
        uploadSegments(FAST_CONFIG, 3, 30);
        fixture.changeEpoch(true);
        damageObject(getKey(0), Damage.LOSS);
        fixture.simulation.runFor(SEVERAL_PASSES);

        SimulatedDisk disk = fixture.leader.node.getDisk();
        List<LocalSegment> segments = List.copyOf(fixture.leader.logs.getFirst().getSegments());
        disk.corruptFile(segments.get(1).getPath(), 100);
        fixture.simulation.runFor(SEVERAL_PASSES);

        assertThat(fixture.leader.logs.getFirst().getStartOffset())
                .isEqualTo(segments.get(1).getEndOffset());
        assertThat(disk.listFiles())
                .filteredOn(path -> path.toString().contains("/retained/"))
                .extracting(disk::getFileSize)
                .containsExactly(segments.getFirst().getSizeBytes());
    }

    @Test
    void rewritesADamagedPageFromItsCachedEntries() {
        uploadSegments(FAST_CONFIG, 10, 2);
        fixture.simulation.runFor(SEVERAL_PASSES);
        String key = fixture.getChain(0)
                .formatPageKey(fixture.getRemoteLog(0).pages().getFirst());
        byte[] expectedBytes = bucket.findObject(key).clone();
        damageObject(key, Damage.FOOTER);
        fixture.simulation.runFor(SEVERAL_PASSES);

        assertThat(bucket.findObject(key)).isEqualTo(expectedBytes);
        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2", "30"})
    void reproducesTheCommittedBytesWithAnotherChunkSize(int batchCount) {
        uploadSegments(FAST_CONFIG, 1, batchCount);
        TieringConfig old = fixture.leader.config;
        fixture.leader.config = new TieringConfig(
                old.dataDirectory(),
                old.localCapacityBytes(),
                2 * old.chunkBytes(),
                old.uploads(),
                old.coldReads(),
                old.scrub(),
                TieringFixture.TINY_CONFIG.compactor());
        fixture.changeEpoch(true);
        byte[] committedBytes = bucket.findObject(getKey(0)).clone();
        damageObject(getKey(0), Damage.CHUNK);

        fixture.simulation.runFor(SEVERAL_PASSES);

        assertThat(bucket.findObject(getKey(0))).isEqualTo(committedBytes);
        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void keepsReportingDamageInPagedHistoryWithoutALocalCopy(Damage damage) {
        uploadSegments(new ScrubConfig(1 << 20, Duration.ofDays(7)), 20, 2, "local.retention.ms=1");
        fixture.waitUntilEvicted();
        assertThat(fixture.getRemoteLog(0).pages()).isNotEmpty();

        damageObject(getKey(3), damage);
        fixture.simulation.runFor(Duration.ofMinutes(90));

        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).containsExactly(getKey(3));
        assertThat(fixture.leader.tiering.getStatus().storeFailing()).isFalse();
        assertThat(fixture.leader.getMetric("scrub_intact_objects_total")).isBetween(19.0, 20.0);
    }

    @Test
    void checksEachNewObjectOnceAndResumesAfterAnOutage() {
        uploadSegments(new ScrubConfig(1 << 20, Duration.ofDays(7)), 1, 2);
        fixture.simulation.runFor(Duration.ofMinutes(6));
        double initialCount = fixture.leader.getMetric("scrub_intact_objects_total");
        fixture.writeSegments(0, 20, 2, 300);
        fixture.waitUntilUploaded();

        fixture.simulation.runFor(Duration.ofMinutes(4));
        assertThat(fixture.leader.getMetric("scrub_intact_objects_total")).isEqualTo(initialCount);
        fixture.store.setOutage(true);
        fixture.simulation.runFor(Duration.ofMinutes(4));
        fixture.store.setOutage(false);
        fixture.simulation.runFor(Duration.ofMinutes(10));

        assertThat(fixture.leader.getMetric("scrub_intact_objects_total")).isEqualTo(initialCount + 20);
        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).isEmpty();
    }

    @Test
    void keepsToItsRate() {
        long bytesPerSecond = 8000;
        uploadSegments(new ScrubConfig(bytesPerSecond, Duration.ofSeconds(1)), 20, 2, "local.retention.ms=1");
        fixture.waitUntilEvicted();
        String metric = "scrub_read_bytes_total{target=\"old_objects\"}";
        double initialBytes = fixture.leader.getMetric(metric);

        fixture.simulation.runFor(Duration.ofSeconds(100));

        assertThat((fixture.leader.getMetric(metric) - initialBytes) / 100)
                .isBetween(0.8 * bytesPerSecond / 8, 1.02 * bytesPerSecond / 8);
    }

    @Test
    void findsADamagedLocalSegmentThatNobodyReads() {
        uploadSegments(FAST_CONFIG, 3, 30);
        fixture.leader.runOnShard(fixture.leader.tieredLogs.getFirst()::stopLeading);
        LocalSegment segment = fixture.leader.logs.getFirst().getSegments().get(1);
        long endOffset = segment.getEndOffset();

        fixture.leader.node.getDisk().corruptFile(segment.getPath(), segment.getSizeBytes() - 10);
        fixture.simulation.runFor(SEVERAL_PASSES);

        assertThat(fixture.leader.getMetric("segments_damaged_total")).isEqualTo(1);
        assertThat(fixture.leader.logs.getFirst().getStartOffset()).isEqualTo(endOffset);
    }

    private void uploadSegments(ScrubConfig config, int segmentCount, int batchCount, String... settings) {
        fixture = new TieringFixture(1, "events", 1, TieringFixture.createTinyConfig(config), settings);
        bucket = fixture.store.getBucket();
        fixture.writeSegments(0, segmentCount, batchCount, 300);
        fixture.waitUntilUploaded();
    }

    private String getKey(int segmentIndex) {
        return fixture.getChain(0).formatSegmentKey(fixture.listEntries(0).get(segmentIndex));
    }

    private void damageObject(String key, Damage damage) {
        int sizeBytes = bucket.findObject(key).length;
        switch (damage) {
            case CHUNK -> bucket.corruptObject(key, 100);
            case FOOTER -> bucket.corruptObject(key, sizeBytes - 20);
            case TRUNCATION -> bucket.truncateObject(key, sizeBytes / 2);
            case LOSS -> bucket.removeObject(key);
        }
    }
}
