package io.tierlog.objectformat;

import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Futures;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells damage of a stored object from damage of responses: only the former fails every read in the same way. Not thread-safe. */
public final class DamageEvidence {
    private static final int REQUIRED_FAILURE_COUNT = 6;

    private @Nullable String lastMessage;
    private int equalFailureCount;

    /** Records a failed read, and returns whether the object is now known to be damaged. The message has the computed checksum. */
    public boolean recordFailure(Throwable error) {
        if (Futures.unwrapCause(error) instanceof CorruptDataException damage) {
            equalFailureCount = Objects.equals(damage.getMessage(), lastMessage) ? equalFailureCount + 1 : 1;
            lastMessage = damage.getMessage();
        }
        return equalFailureCount >= REQUIRED_FAILURE_COUNT;
    }

    /** Returns how often the latest damage has been seen again. */
    int getRepetitionCount() {
        return Math.max(0, equalFailureCount - 1);
    }
}
