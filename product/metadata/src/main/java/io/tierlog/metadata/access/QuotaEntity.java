package io.tierlog.metadata.access;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The clients to which a quota applies. A null component is not part of the entity; {@link #DEFAULT_NAME} is Kafka's default. */
public record QuotaEntity(
        @Nullable String userName, @Nullable String clientId) implements Comparable<QuotaEntity> {
    /** Matches every name that has no quota of its own. Kafka refuses an empty name in a quota entity. */
    public static final String DEFAULT_NAME = "";

    @Override
    public int compareTo(QuotaEntity other) {
        Comparator<@Nullable String> nameOrder = Comparator.nullsFirst(Comparator.<String>naturalOrder());
        int order = nameOrder.compare(userName, other.userName);
        return order != 0 ? order : nameOrder.compare(clientId, other.clientId);
    }
}
