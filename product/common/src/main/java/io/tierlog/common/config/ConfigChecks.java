package io.tierlog.common.config;

import io.tierlog.common.io.Disk;

/** The range checks of configuration records. They throw {@link IllegalArgumentException}. */
public final class ConfigChecks {
    private ConfigChecks() {}

    public static void checkMinimum(String name, long value, long minimum) {
        if (value < minimum) {
            throw new IllegalArgumentException("%s=%d is below the minimum of %d".formatted(name, value, minimum));
        }
    }

    /** Checks that {@code sizeBytes} is a multiple of {@link Disk#BLOCK_SIZE}, and at least {@code minimumBlockCount} blocks. */
    public static void checkBlocks(String name, int sizeBytes, int minimumBlockCount) {
        checkMinimum(name, sizeBytes, (long) minimumBlockCount * Disk.BLOCK_SIZE);
        if (sizeBytes % Disk.BLOCK_SIZE != 0) {
            throw new IllegalArgumentException(
                    "%s=%d is not a multiple of %d".formatted(name, sizeBytes, Disk.BLOCK_SIZE));
        }
    }
}
