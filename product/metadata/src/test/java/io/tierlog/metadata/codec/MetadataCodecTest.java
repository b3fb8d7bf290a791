package io.tierlog.metadata.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.NewerVersionException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.wire.LogEntry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MetadataCodecTest {
    private final byte[] entry = MetadataCodec.encodeValue(
            new LogEntry(4, 5, 6, 7, List.of(new MetadataRecord.ClusterFormatted(new UUID(1, 2), 3))));

    @Test
    void refusesEveryChangedByte() {
        for (int index = 0; index < entry.length; index++) {
            byte[] damaged = entry.clone();
            damaged[index] ^= 1;
            assertThatIllegalArgumentException().isThrownBy(() -> LogEntry.decodeEntry(damaged));
        }
    }

    @Test
    void refusesANewerVersion() {
        byte[] newer = new BlobFormat("Metadata", ByteBuffer.wrap(entry).getInt(), 99).encode(new byte[0]);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> LogEntry.decodeEntry(newer))
                .withCauseInstanceOf(NewerVersionException.class);
    }

    @Test
    void keepsTheFeatureLevelInASnapshot() {
        MetadataImage image = MetadataImage.EMPTY.applyEntry(
                MetadataPosition.NONE, List.of(new MetadataRecord.FeatureLevelRaised(2)));
        assertThat(MetadataCodec.decodeSnapshot(MetadataCodec.encodeSnapshot(image))
                        .featureLevel())
                .isEqualTo(2);
    }

    @Test
    void refusesAFeatureLevelOfALaterRelease() {
        byte[] record = MetadataCodec.encodeValue(Map.of("FeatureLevelRaised", Map.of("featureLevel", 99)));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> MetadataCodec.decodeValue(record, MetadataRecord.class))
                .withMessageContainingAll("featureLevel=99", "upgrade Tierlog");
    }

    @Test
    void refusesAValueOfAnotherType() {
        assertThatIllegalArgumentException().isThrownBy(() -> MetadataCodec.decodeRequest(entry));
        assertThatIllegalArgumentException().isThrownBy(() -> MetadataCodec.decodeSnapshot(entry));
    }
}
