package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Role;
import io.tierlog.systemtests.history.event.Event.Send;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every event of a history except the reads, which are too many to keep, indexed for the checks. */
final class HistoryIndex {
    final List<PartitionHistory> partitions = new ArrayList<>();
    final Map<String, Role> roles = new TreeMap<>();
    final Set<String> consumerProtocolClients = new HashSet<>();
    final LeaderChanges leaderChanges = new LeaderChanges();
    final List<Event.Commit> commits = new ArrayList<>();
    final List<Event.CommitFetch> answeredCommitFetches = new ArrayList<>();

    /** Indexed by record identifier. */
    final List<@Nullable Send> sends = new ArrayList<>();

    /** The times of the disk losses after which the cluster reported a gap in the offsets topic. */
    final NavigableSet<Long> commitLossTimesNanos = new TreeSet<>();

    final NavigableSet<Long> healthyKillTimesNanos = new TreeSet<>();

    /** The acknowledged offsets in the compacted partition. */
    final Map<Integer, Long> keyOffsetsBySequence = new HashMap<>();

    final LowerBound acknowledgedKeyEnd = new LowerBound();
    final List<Event.BrokerCrash> crashes = new ArrayList<>();
    final NavigableSet<Long> diskLossTimesNanos = new TreeSet<>();

    private final List<Event.WorkloadGap> workloadGaps = new ArrayList<>();

    long startTimeMs;
    long requestTimeoutNanos;
    long loadEndNanos;
    long finalReadStartNanos;
    boolean complete;
    boolean remoteAckOnly;

    void addEvent(Event event) {
        switch (event) {
            case Event.Header header -> {
                startTimeMs = header.startTimeMs();
                requestTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(header.requestTimeoutMs());
                Stream.of(header.partitions()).forEach(partition -> partitions.add(new PartitionHistory(partition, 0)));
            }
            case Event.ClientStart start -> roles.put(start.client(), start.role());
            case Event.ConsumerProtocolStart start -> consumerProtocolClients.add(start.client());
            case Event.PartitionCreation creation ->
                partitions.add(new PartitionHistory(creation.partition(), creation.timeNanos()));
            case Event.BrokerCrash crash -> crashes.add(crash);
            case Event.IsrChange change ->
                partitions.get(change.partition()).isrChanges.put(change.timeNanos(), change.brokerIds());
            case Event.DiskLoss loss -> diskLossTimesNanos.add(loss.timeNanos());
            case Event.StoredObject object ->
                partitions.get(object.partition()).storedObjects.add(object);
            case Event.StoredTail section ->
                partitions.get(section.partition()).storedTails.add(section);
            case Event.HealthyKill kill -> healthyKillTimesNanos.add(kill.timeNanos());
            case Event.RemoteAckStart start ->
                partitions.get(start.partition()).remoteAckStartNanos = start.timeNanos();
            case Event.RemoteAckOnly _ -> remoteAckOnly = true;
            case Event.StoredRecords stored ->
                partitions.get(stored.partition()).storedRecords.add(stored);
            case Event.Gap gap
            when gap.partition() == Event.NONE -> commitLossTimesNanos.add(findDiskLossBefore(gap.timeNanos()));
            case Event.Gap gap -> partitions.get(gap.partition()).addGap(gap);
            case Event.Restore restore -> partitions.forEach(partition -> partition.addRestore(restore.timeNanos()));
            case Event.LoadEnd end -> loadEndNanos = end.timeNanos();
            case Event.FinalReadStart start -> finalReadStartNanos = start.timeNanos();
            case Event.HistoryEnd _ -> complete = true;
            case Send send -> addSend(send);
            case Event.Read read -> addRead(read);
            case Event.OutOfRange error ->
                partitions.get(error.partition()).outOfRangeErrors.add(error);
            case Event.OffsetQuery query
            when query.failure() == null -> partitions.get(query.partition()).addAnswer(query);
            case Event.DeleteRecords deletion -> addDeletion(deletion);
            case Event.Commit commit -> commits.add(commit);
            case Event.CommitFetch fetch when fetch.failure() == null -> answeredCommitFetches.add(fetch);
            case Event.WorkloadGap gap -> workloadGaps.add(gap);
            case Event.KeySend send
            when send.offset() != Event.NONE -> {
                keyOffsetsBySequence.put(send.sequence(), send.offset());
                acknowledgedKeyEnd.addObservation(send.endNanos(), send.offset() + 1);
            }
            case Event.OffsetQuery _,
                    Event.KeySend _,
                    Event.KeyEvent _,
                    Event.TransactionEvent _,
                    Event.AuditedChange _,
                    Event.AuditEntry _,
                    Event.EntityChange _,
                    Event.Entity _,
                    Event.AppendTimeSend _,
                    Event.AppendTimeRead _,
                    Event.CommitFetch _,
                    Event.FailedPoll _,
                    Event.HeldRemoval _,
                    Event.Undelete _,
                    Event.UnauthorizedCall _ -> {}
        }
    }

    @Nullable
    Send findSend(int recordId) {
        return recordId >= 0 && recordId < sends.size() ? sends.get(recordId) : null;
    }

    /** Returns whether the cluster has reported a {@link Event.Gap} that may hold acknowledged records. */
    boolean hasLostTail() {
        return !remoteAckOnly
                && (!commitLossTimesNanos.isEmpty()
                        || partitions.stream().anyMatch(partition -> !partition.gaps.isEmpty()));
    }

    /** Returns whether a gap that may hold acknowledged records overlaps {@code [firstOffset, lastOffset]}. */
    boolean hasGap(Event.Workload workload, int partition, long firstOffset, long lastOffset) {
        return !remoteAckOnly
                && workloadGaps.stream()
                        .anyMatch(gap -> gap.workload() == workload
                                && gap.partition() == partition
                                && gap.startOffset() <= lastOffset
                                && firstOffset < gap.endOffset());
    }

    /** Returns the time of the last disk loss before {@code timeNanos}, or 0. */
    long findDiskLossBefore(long timeNanos) {
        return Objects.requireNonNullElse(diskLossTimesNanos.lower(timeNanos), 0L);
    }

    /** A request that timed out may be applied at any later time, even if the client's retry of it succeeded. */
    boolean mayBeInFlight(Event.Call call) {
        return call.failure() != null || call.endNanos() - call.startNanos() >= requestTimeoutNanos;
    }

    /** Returns whether {@code send} was acknowledged with acks=all. */
    boolean isDurable(Send send) {
        return send.failure() == null && roles.get(send.client()) != Role.LEADER_ACKNOWLEDGED_PRODUCER;
    }

    /** Returns whether acks=all has acknowledged the copy of {@code send} at {@code offset}, and not a retry after {@code lossNanos}. */
    boolean isAcknowledgedAt(Send send, long offset, long lossNanos) {
        return isDurable(send) && (send.offset() == offset || send.endNanos() <= lossNanos);
    }

    /** Returns whether {@code read} may only return records that the bucket has, given {@code remote.ack.enable}. */
    boolean isStable(Event.Read read) {
        Role role = roles.get(read.client());
        return role == Role.COMMITTED_CONSUMER || role == Role.READER_CONSUMER;
    }

    static <T> void setElement(List<@Nullable T> list, int index, T element) {
        while (list.size() <= index) {
            list.add(null);
        }
        list.set(index, element);
    }

    private void addSend(Send send) {
        setElement(sends, send.recordId(), send);
        if (isDurable(send)) {
            partitions.get(send.partition()).addStableEnd(send.endNanos(), send.offset() + 1);
        }
    }

    private void addRead(Event.Read read) {
        leaderChanges.addRead(read);
        PartitionHistory partition = partitions.get(read.partition());
        partition.committedEnd.addObservation(read.endNanos(), read.getEndOffset());
        if (isStable(read)) {
            partition.addStableEnd(read.endNanos(), read.getEndOffset());
        }
    }

    private void addDeletion(Event.DeleteRecords deletion) {
        PartitionHistory partition = partitions.get(deletion.partition());
        partition.deletions.add(deletion);
        if (deletion.failure() == null) {
            partition.logStart.addObservation(
                    deletion.endNanos(), Math.max(deletion.beforeOffset(), deletion.lowWatermark()));
        }
    }
}
