package io.tierlog.coordinator.membership;

import io.tierlog.common.RequestException;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Generates member ids, and checks the ids that clients choose. */
public final class MemberIds {
    private static final int MAX_PREFIX_LENGTH = 255;

    private final Supplier<UUID> idGenerator;

    public MemberIds(Supplier<UUID> idGenerator) {
        this.idGenerator = idGenerator;
    }

    public static void checkIdLength(String fieldName, @Nullable String value) {
        if (value != null && value.length() > GroupConfig.MAX_ID_LENGTH) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "%s has length=%d, above the limit of %d"
                            .formatted(fieldName, value.length(), GroupConfig.MAX_ID_LENGTH));
        }
    }

    public String generateMemberId(String prefix) {
        return prefix.substring(0, Math.min(prefix.length(), MAX_PREFIX_LENGTH)) + "-" + idGenerator.get();
    }
}
