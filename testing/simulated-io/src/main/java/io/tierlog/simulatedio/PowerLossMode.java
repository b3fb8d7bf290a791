package io.tierlog.simulatedio;

import java.util.random.RandomGenerator;

/** What a power loss does to unsynced writes and directory operations. */
public enum PowerLossMode {
    LOSE_ALL,
    KEEP_ALL,
    /** Each 512-byte sector, file size and directory operation is kept or lost independently. */
    TEAR,
    /** One of the other modes, chosen for each file and for the directory operations. */
    RANDOM;

    PowerLossMode resolveMode(RandomGenerator random) {
        if (this != RANDOM) {
            return this;
        }
        return switch (random.nextInt(3)) {
            case 0 -> LOSE_ALL;
            case 1 -> KEEP_ALL;
            default -> TEAR;
        };
    }

    boolean drawSurvival(RandomGenerator random) {
        return this == KEEP_ALL || (this == TEAR && random.nextBoolean());
    }
}
