package io.tierlog.metadata.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.format.NewerVersionException;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
    private static final BrokerMessage MESSAGE =
            new BrokerMessage.Request(7, new ControllerRequest.DeleteTopic(new UUID(1, 2)), 9);

    private final byte[] frame = BrokerMessage.CODEC.encodeMessage(MESSAGE, FeatureLevels.SUPPORTED.minLevel());

    @Test
    void decodesWhatItEncodes() throws IOException {
        assertThat(BrokerMessage.CODEC.decodeFrame(Unpooled.wrappedBuffer(frame)))
                .isEqualTo(MESSAGE);
    }

    @Test
    void refusesEveryTruncationAndEveryChangedBit() {
        for (int index = 0; index < frame.length; index++) {
            assertRefusal(Arrays.copyOf(frame, index));
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                byte[] damaged = frame.clone();
                damaged[index] ^= (byte) (1 << bit);
                assertRefusal(damaged);
            }
        }
    }

    @Test
    void namesNewerVersion() {
        byte[] newer = new BlobFormat("Metadata", 0x544C4D44, 99).encode(new byte[0]);
        ByteBuf newerFrame = Unpooled.wrappedBuffer(Arrays.copyOf(frame, 1 + frame[0]), newer);
        assertThatThrownBy(() -> BrokerMessage.CODEC.decodeFrame(newerFrame))
                .isInstanceOf(NewerVersionException.class)
                .hasMessageContaining("version=99");
    }

    private static void assertRefusal(byte[] bytes) {
        assertThatThrownBy(() -> BrokerMessage.CODEC.decodeFrame(Unpooled.wrappedBuffer(bytes)))
                .isInstanceOf(IOException.class);
    }

    @Test
    void compressesALargeBroadcastAndRefusesItsTruncation() throws IOException {
        ControllerMessage delta = new ControllerMessage.Delta(
                new MetadataPosition(1, 2),
                new LogEntry(1, 1, 1, 0, Collections.nCopies(1_000, new MetadataRecord.BrokerUnregistered(7))));
        int level = FeatureLevels.SUPPORTED.minLevel();
        byte[] frame = ControllerMessage.CODEC.encodeBroadcast(delta, level);

        assertThat(frame.length).isLessThan(ControllerMessage.CODEC.encodeMessage(delta, level).length / 10);
        assertThat(ControllerMessage.CODEC.decodeFrame(Unpooled.wrappedBuffer(frame)))
                .isEqualTo(delta);
        assertThatThrownBy(
                        () -> ControllerMessage.CODEC.decodeFrame(Unpooled.wrappedBuffer(frame, 0, frame.length - 10)))
                .isInstanceOf(CorruptDataException.class);
    }
}
