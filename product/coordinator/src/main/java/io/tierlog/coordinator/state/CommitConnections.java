package io.tierlog.coordinator.state;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import io.tierlog.coordinator.log.GroupRecord.CommittedOffset;
import io.tierlog.coordinator.membership.StateBudget;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a commit or deletion that may have been delayed on a connection that its sender has since replaced. Commits have no sequence number,
 * so those of one sender are ordered by the accept times of their connections. Owned by the shard.
 */
public final class CommitConnections {
    /** Exceeds the idle timeout of connections, which limits the delay of a request. */
    private static final long RETENTION_NANOS = Duration.ofMinutes(15).toNanos();

    private static final int ENTRY_BYTES = 320;
    private static final int TOPIC_BYTES = 96;

    private enum RequestKind {
        COMMIT,
        TRANSACTIONAL_COMMIT,
        DELETION
    }

    private record Key(String groupId, String senderName, RequestKind kind, long connectionNanos) {
        static final Comparator<Key> ORDER = Comparator.comparing(Key::groupId)
                .thenComparing(Key::senderName)
                .thenComparing(Key::kind)
                .thenComparingLong(Key::connectionNanos);

        Key withConnection(long otherNanos) {
            return new Key(groupId, senderName, kind, otherNanos);
        }
    }

    /** The partitions that one connection has committed. Senders with the same name often commit different ones. */
    private static final class Entry {
        final Map<UUID, BitSet> indexesByTopicId = new HashMap<>();
        long requestNanos;
        long sizeBytes;
        boolean awaitsRetry;

        boolean containsPartition(CommittedOffset offset) {
            BitSet indexes = indexesByTopicId.get(offset.partitionId().topicId());
            return indexes != null && indexes.get(offset.partitionId().index());
        }
    }

    private final Clock clock;
    private final StateBudget budget;
    private final long maxBytes;
    private final long loadNanos;
    private final NavigableMap<Key, Entry> entries = new TreeMap<>(Key.ORDER);
    private final SequencedSet<Key> keysByLastUse = new LinkedHashSet<>();
    private long sizeBytes;
    private long newestEvictedConnectionNanos = Long.MIN_VALUE;

    /** Creates the table when its partition starts to load. Above {@code maxBytes}, it evicts the least recently used entries. */
    public CommitConnections(Clock clock, StateBudget budget, long maxBytes) {
        this.clock = clock;
        this.budget = budget;
        this.maxBytes = maxBytes;
        this.loadNanos = clock.getMonotonicNanos();
    }

    public void removeExpiredEntries() {
        long expiredNanos = clock.getMonotonicNanos() - RETENTION_NANOS;
        while (!keysByLastUse.isEmpty()
                && Objects.requireNonNull(entries.get(keysByLastUse.getFirst())).requestNanos < expiredNanos) {
            removeOldestEntry();
        }
    }

    /**
     * Records the connection of a commit whose member is valid, or throws. After NETWORK_EXCEPTION the caller must close the
     * connection: consumers pipeline commits, so only a new connection proves that one is current.
     */
    void admitCommit(
            @Nullable Group group,
            OffsetCommitRequestData request,
            CommitSender sender,
            List<CommittedOffset> offsets) {
        long minConnectionNanos = getMinConnectionNanos(group);
        if (group != null && sender.producer() == null && request.generationIdOrMemberEpoch() >= 0) {
            Map<String, Long> connections = group.getMembership().getCommitConnections();
            if (sender.connectionNanos() < connections.getOrDefault(request.memberId(), minConnectionNanos)) {
                throw createRefusal(Errors.NETWORK_EXCEPTION, request.groupId());
            }
            connections.put(request.memberId(), sender.connectionNanos());
        } else {
            admitPartitions(
                    new Key(
                            request.groupId(),
                            sender.name(),
                            sender.producer() == null ? RequestKind.COMMIT : RequestKind.TRANSACTIONAL_COMMIT,
                            sender.connectionNanos()),
                    group == null ? Long.MIN_VALUE : Math.max(minConnectionNanos, newestEvictedConnectionNanos),
                    offsets);
        }
    }

    /** An earlier coordinator may have had requests from any connection that was accepted before the load. */
    private long getMinConnectionNanos(@Nullable Group group) {
        return group != null && group.isLoaded() && clock.getMonotonicNanos() - loadNanos < RETENTION_NANOS
                ? loadNanos
                : Long.MIN_VALUE;
    }

    private void admitPartitions(Key key, long minConnectionNanos, List<CommittedOffset> offsets) {
        Entry existing = entries.get(key);
        // An entry is evicted before those of later commits.
        boolean mayBeDelayed =
                (existing == null && key.connectionNanos() < minConnectionNanos) || hasNewerConnection(key, offsets);
        if (mayBeDelayed) {
            throw createRefusal(Errors.NETWORK_EXCEPTION, key.groupId());
        }
        storeEntry(key, existing == null ? new Entry() : existing, offsets);
    }

    /** Records the connection of a deletion of offsets or of a group, or throws if its sender may have repeated it on a newer one. */
    void admitDeletion(@Nullable Group group, String groupId, CommitSender sender) {
        Key key = new Key(groupId, sender.name(), RequestKind.DELETION, sender.connectionNanos());
        boolean precedesLoad = !entries.containsKey(key) && key.connectionNanos() < getMinConnectionNanos(group);
        Entry entry = Objects.requireNonNullElseGet(entries.get(key), Entry::new);
        // A client has one deletion of a group in flight, so its retry proves that it still uses the connection.
        entry.awaitsRetry = !entry.awaitsRetry
                && (precedesLoad
                        || !listEntriesAfter(key, key.connectionNanos()).isEmpty());
        storeEntry(key, entry, List.of());
        if (entry.awaitsRetry) {
            throw createRefusal(Errors.COORDINATOR_LOAD_IN_PROGRESS, groupId);
        }
        listEntriesAfter(key, Long.MIN_VALUE).forEach(other -> other.awaitsRetry = false);
    }

    /** A transactional id identifies its sender, while unrelated clients share a client id. */
    private boolean hasNewerConnection(Key key, List<CommittedOffset> offsets) {
        return listEntriesAfter(key, key.connectionNanos()).stream()
                .anyMatch(newer -> key.kind() == RequestKind.TRANSACTIONAL_COMMIT
                        || offsets.stream().anyMatch(newer::containsPartition));
    }

    /** Returns the entries of the sender of {@code key} whose connections are newer than {@code connectionNanos}. */
    private Collection<Entry> listEntriesAfter(Key key, long connectionNanos) {
        return entries.subMap(key.withConnection(connectionNanos), false, key.withConnection(Long.MAX_VALUE), true)
                .values();
    }

    private void storeEntry(Key key, Entry entry, List<CommittedOffset> offsets) {
        offsets.forEach(offset -> entry.indexesByTopicId
                .computeIfAbsent(offset.partitionId().topicId(), _ -> new BitSet())
                .set(offset.partitionId().index()));
        entry.requestNanos = clock.getMonotonicNanos();
        resizeEntry(
                entry,
                ENTRY_BYTES
                        + 2L * (key.groupId().length() + key.senderName().length())
                        + entry.indexesByTopicId.values().stream()
                                .mapToLong(indexes -> TOPIC_BYTES + indexes.size() / Byte.SIZE)
                                .sum());
        entries.put(key, entry);
        keysByLastUse.addLast(key);
        while (sizeBytes > maxBytes) {
            newestEvictedConnectionNanos = Math.max(
                    newestEvictedConnectionNanos, keysByLastUse.getFirst().connectionNanos());
            removeOldestEntry();
        }
    }

    private void removeOldestEntry() {
        resizeEntry(Objects.requireNonNull(entries.remove(keysByLastUse.removeFirst())), 0);
    }

    private void resizeEntry(Entry entry, long newSizeBytes) {
        sizeBytes += newSizeBytes - entry.sizeBytes;
        budget.addMemberBytes(newSizeBytes - entry.sizeBytes);
        entry.sizeBytes = newSizeBytes;
    }

    private static RequestException createRefusal(Errors error, String groupId) {
        return new RequestException(
                error,
                "The sender may have sent later requests for groupId=%s on a newer connection".formatted(groupId));
    }
}
