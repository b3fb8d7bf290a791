package io.tierlog.common.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlobFormatTest {
    private static final BlobFormat FORMAT = new BlobFormat("Checkpoint", 0x01020304, 1);
    private static final BlobFormat NEWER_FORMAT = new BlobFormat("Checkpoint", 0x01020304, 2);
    private static final byte[] PAYLOAD = {7, 8, 9};

    @Test
    void readsOlderVersionAndRefusesNewerOne() throws IOException {
        BlobFormat.Blob blob = NEWER_FORMAT.decode(FORMAT.encode(PAYLOAD), "path");
        assertThat(blob.version()).isEqualTo(1);
        assertThat(blob.payload()).isEqualTo(PAYLOAD);
        assertThatThrownBy(() -> FORMAT.decode(NEWER_FORMAT.encode(PAYLOAD), "path"))
                .isInstanceOf(NewerVersionException.class)
                .hasMessageContainingAll("Checkpoint path", "version=2");
    }

    @Test
    void reportsEveryBitFlipAndSizeChangeAsDamage() {
        byte[] encoded = FORMAT.encode(PAYLOAD);
        List<byte[]> variants = new ArrayList<>(List.of(Arrays.copyOf(encoded, encoded.length + 1)));
        for (int bitIndex = 0; bitIndex < encoded.length * 8; bitIndex++) {
            byte[] flipped = encoded.clone();
            flipped[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
            variants.add(flipped);
            variants.add(Arrays.copyOf(encoded, bitIndex / 8));
        }
        variants.forEach(variant ->
                assertThatThrownBy(() -> FORMAT.decode(variant, "path")).isInstanceOf(CorruptDataException.class));
    }
}
