package io.tierlog.simulatedio;

import io.tierlog.common.format.BlobFormat;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Damages valid input for the fuzz tests. */
public final class Mutations {
    private static final long[] BOUNDARY_VALUES = {
        0, 1, -1, -2, 127, 128, 255, 1 << 20, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
    };

    private Mutations() {}

    /** Returns a copy of {@code input} with one to three changes of its bits, integers or length. */
    public static byte[] mutateBytes(byte[] input, RandomGenerator random) {
        byte[] bytes = input.clone();
        for (int count = random.nextInt(1, 4); count > 0 && bytes.length > 0; count--) {
            // Headers are at the start.
            int index = random.nextInt(random.nextBoolean() ? Math.min(bytes.length, 64) : bytes.length);
            switch (random.nextInt(8)) {
                case 0 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 16));
                case 1 -> {
                    int length = random.nextInt(bytes.length - index + 1);
                    bytes = ByteBuffer.allocate(bytes.length + length)
                            .put(bytes, 0, index + length)
                            .put(bytes, index, bytes.length - index)
                            .array();
                }
                case 2, 3 -> {
                    long value = BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
                    int width = Math.min(1 << random.nextInt(4), bytes.length - index);
                    System.arraycopy(
                            ByteBuffer.allocate(Long.BYTES).putLong(value).array(),
                            Long.BYTES - width,
                            bytes,
                            index,
                            width);
                }
                case 4 -> bytes[index] = (byte) random.nextInt();
                default -> bytes[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            }
        }
        return bytes;
    }

    /** Returns an envelope with the magic and the version of {@code envelope}. */
    public static byte[] replacePayload(byte[] envelope, byte[] payload) {
        ByteBuffer header = ByteBuffer.wrap(envelope);
        return new BlobFormat("Mutation", header.getInt(), header.getInt()).encode(payload);
    }

    /** Mutates the payload of the {@link BlobFormat} envelope that fills {@code input} from {@code blobIndex}, and corrects its checksum. */
    public static byte[] mutateBlob(byte[] input, int blobIndex, RandomGenerator random) {
        ByteBuffer header = ByteBuffer.wrap(input).position(blobIndex);
        BlobFormat format = new BlobFormat("Mutation", header.getInt(), header.getInt());
        byte[] payload = new byte[header.getInt()];
        header.get(payload);
        byte[] blob = format.encode(mutateBytes(payload, random));
        return ByteBuffer.allocate(blobIndex + blob.length)
                .put(input, 0, blobIndex)
                .put(blob)
                .array();
    }
}
