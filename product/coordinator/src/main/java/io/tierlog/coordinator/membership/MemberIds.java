package io.tierlog.coordinator.membership;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.log.GroupRecord.MemberIdentity;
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
        return truncateId(prefix, MAX_PREFIX_LENGTH) + "-" + idGenerator.get();
    }

    /** Returns the identity that a group retains. The client id only describes a member. */
    public static MemberIdentity truncateClientId(MemberIdentity identity) {
        return new MemberIdentity(
                identity.memberId(),
                identity.instanceId(),
                truncateId(identity.clientId(), GroupConfig.MAX_ID_LENGTH),
                identity.clientHost());
    }

    /** Returns the heap of the characters that a group retains of {@code identity}. */
    public static long estimateIdentityBytes(MemberIdentity identity) {
        return StateBudget.estimateStringBytes(identity.memberId())
                + StateBudget.estimateStringBytes(identity.instanceId())
                + StateBudget.estimateStringBytes(truncateClientId(identity).clientId());
    }

    /** Never splits a surrogate pair, because the log's format cannot encode half of one. */
    public static String truncateId(String id, int maxLength) {
        return id.length() <= maxLength
                ? id
                : id.substring(0, Character.isHighSurrogate(id.charAt(maxLength - 1)) ? maxLength - 1 : maxLength);
    }
}
