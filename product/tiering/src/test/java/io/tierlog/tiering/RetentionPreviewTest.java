package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.tiering.retention.RetentionPreview;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionPreviewTest {
    /** The cases end before, inside and after the manifest pages, with and without an already expired part. */
    @ParameterizedTest
    @CsvSource({
        "retention.bytes, 1000000, 0, false",
        "retention.bytes, 25000, 0, true",
        "retention.bytes, 15000, 7, true",
        "retention.bytes, 1000, 7, true",
        "retention.bytes, 0, 0, true",
        "retention.ms, 300000, 7, true",
        "retention.ms, 1, 0, true"
    })
    void predictsWhatTheChangeDeletes(String name, String value, long deletedOffset, boolean expectsDeletion) {
        TieringFixture fixture = new TieringFixture(1, 1);
        fixture.writeSegments(0, 20, 2, 300);
        fixture.waitUntilUploaded();
        fixture.simulation.runFor(Duration.ofMinutes(10));
        fixture.writeSegments(0, 20, 2, 300);
        fixture.waitUntilUploaded();
        if (deletedOffset > 0) {
            fixture.deleteRecords(0, deletedOffset);
        }
        List<RemoteSegment> entries = fixture.listEntries(0);
        TopicConfig config = TopicConfig.parseSettings(Map.of(name, value));

        List<CompletableFuture<RetentionPreview>> result = new ArrayList<>();
        fixture.leader.runOnShard(
                () -> result.add(fixture.leader.tieredLogs.getFirst().previewRetention(config)));
        RetentionPreview preview = fixture.simulation.await(result.getFirst());
        fixture.simulation.runFor(Duration.ofSeconds(5));
        assertThat(fixture.getRemoteLog(0).logStartOffset()).isEqualTo(deletedOffset);

        fixture.alterSettings(name + "=" + value);
        fixture.simulation.runFor(Duration.ofSeconds(5));
        long logStartOffset = fixture.getRemoteLog(0).logStartOffset();
        assertThat(logStartOffset > deletedOffset).isEqualTo(expectsDeletion);
        assertThat(preview.offsets()).isEqualTo(new OffsetRange(deletedOffset, logStartOffset));
        assertThat(preview.sizeBytes())
                .isEqualTo(entries.stream()
                        .filter(entry -> deletedOffset < entry.endOffset() && entry.endOffset() <= logStartOffset)
                        .mapToLong(RemoteSegment::sizeBytes)
                        .sum());
    }
}
