package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.DeletedTopicName;
import io.tierlog.metadata.HiddenRange;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.PreviousRetention;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RetentionLimits;
import io.tierlog.metadata.RetiredName;
import io.tierlog.metadata.SavedProducers;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.TopicPolicy;
import io.tierlog.metadata.TopicRename;
import io.tierlog.metadata.rpc.ControllerRequest.AdvanceLogStart;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.protocol.Errors;

/**
 * Every removal of a topic or of the start of a log. What an operator causes is first hidden for {@code deletion.delay.ms},
 * and then purged or undeleted. Hidden records stay in the remote chain, and leaders upload them like visible ones.
 */
final class DeletionDecisions {
    /** Requests within this fraction of the delay share a range, whose first records then stay that much longer. */
    private static final int RANGES_PER_DELAY = 16;

    /** Reached only while a hold or a restore keeps ranges beyond their purge time. */
    private static final int MAX_RANGE_COUNT = 2 * RANGES_PER_DELAY;

    private static final int MAX_RECORDS_PER_TICK = 1000;

    private final PendingEntry entry;

    DeletionDecisions(PendingEntry entry) {
        this.entry = entry;
    }

    /** Hides {@code topic}, or removes it if there is no delay and no hold. */
    void deleteTopic(Topic topic) {
        if (entry.getInputs().deletionDelayMs() == 0 && topic.holds().isEmpty()) {
            removeTopic(topic);
        } else {
            hideTopic(topic);
        }
    }

    /** Protects an operator's deletion or undelete from the assignments of a broker that starts later after a restore. */
    void confirmName(UUID topicId) {
        Topic topic = entry.getImage().getTopic(topicId);
        if (topic != null
                && topic.partitions().stream()
                        .anyMatch(partition -> partition.state().restoreReportCount() > 0)) {
            entry.addRecord(new MetadataRecord.TopicNameConfirmed(topicId));
        }
    }

    void hideTopic(Topic topic) {
        entry.addRecord(new MetadataRecord.TopicVisibilityChanged(
                topic.topicId(),
                new DeletedTopicName(topic.getOriginalName(), topic.topicId()).formatName(),
                Math.max(1, computePurgeTimeMs())));
        entry.addRecord(new MetadataRecord.ExpirySuspended(
                topic.topicId(), Math.max(entry.getCurrentTimeMs(), topic.minExpiryTimeMs())));
    }

    /** Makes a deleted topic visible. Another {@code name} starts a leader epoch, which separates the producers' sequences. */
    void restoreVisibility(Topic topic, String name) {
        entry.addRecord(new MetadataRecord.TopicVisibilityChanged(topic.topicId(), name, Topic.NOT_DELETED));
        suspendExpiry(topic);
        if (!name.equals(topic.getOriginalName())) {
            retireName(topic);
            startNewSequences(topic);
        }
        raiseLeaderEpochs(
                entry.requireTopic(topic.topicId()),
                selectLeaderEpoch(RetiredName.findPredecessors(entry.getImage(), name)));
        recordNameReuse(name);
    }

    /**
     * Returns a leader epoch above those of {@code predecessors}. Clients keep epochs by name: they ignore a
     * leader with a lower one, and check their position only after a higher one.
     */
    int selectLeaderEpoch(Optional<RetiredName> predecessors) {
        int generation = entry.getImage().generation();
        return predecessors
                .map(RetiredName::nextLeaderEpoch)
                .filter(leaderEpoch -> PartitionState.getGeneration(leaderEpoch) == generation)
                .orElse(PartitionState.getFirstLeaderEpoch(generation));
    }

    private void retireName(Topic topic) {
        entry.addRecord(new MetadataRecord.NameRetired(RetiredName.fromTopic(topic, entry.getCurrentTimeMs())));
    }

    private void raiseLeaderEpochs(Topic topic, int minLeaderEpoch) {
        for (int index = 0; index < topic.partitions().size(); index++) {
            Partition partition = topic.partitions().get(index);
            if (partition.state().hasWritableLeader() && partition.state().leaderEpoch() < minLeaderEpoch) {
                PartitionId partitionId = new PartitionId(topic.topicId(), index);
                PartitionChange change = new PartitionChange(partitionId, partition);
                change.reelectLeader(minLeaderEpoch);
                entry.addRecord(new MetadataRecord.PartitionChanged(partitionId, change.buildNextState()));
            }
        }
    }

    /** Clients count sequences by name, so the last deleted topic that had {@code name} is a new topic for them if it returns. */
    void recordNameReuse(String name) {
        entry.getImage().topics().values().stream()
                .filter(topic -> topic.isDeleted() && topic.getOriginalName().equals(name))
                .max(Comparator.comparingLong(Topic::purgeTimeMs))
                .ifPresent(this::startNewSequences);
    }

    private void startNewSequences(Topic topic) {
        List<Integer> firstLeaderEpochs = new ArrayList<>();
        for (Partition partition : topic.partitions()) {
            if (partition.state().hasWritableLeader()) {
                PartitionId partitionId = new PartitionId(topic.topicId(), firstLeaderEpochs.size());
                PartitionChange change = new PartitionChange(partitionId, partition);
                change.electLeader(partition.state().leaderId());
                entry.addRecord(new MetadataRecord.PartitionChanged(partitionId, change.buildNextState()));
            }
            firstLeaderEpochs.add(partition.state().leaderEpoch() + 1);
        }
        entry.addRecord(new MetadataRecord.TopicRenamed(
                topic.topicId(), new TopicRename(topic.getRenameCount() + 1, List.copyOf(firstLeaderEpochs))));
    }

    /** Decides a DeleteRecords request, or the trim of an internal topic. The leader and the offset are validated. */
    void deleteRecords(AdvanceLogStart request) {
        Topic topic = entry.requireVisibleTopic(request.partitionId().topicId());
        boolean hasHiddenRecords =
                !getRemoteLog(request.partitionId()).hiddenRanges().isEmpty();
        if (topic.getPolicy().internal() || (entry.getInputs().deletionDelayMs() == 0 && !hasHiddenRecords)) {
            removeRecords(request);
        } else {
            hideRecords(request);
        }
    }

    /** Removes the records below the requested offset, including hidden ones. */
    void removeRecords(AdvanceLogStart request) {
        RemoteLog log = getRemoteLog(request.partitionId());
        long offset = request.logStartOffset();
        boolean updatesExpiredBytes = offset == log.logStartOffset()
                && log.hiddenRanges().isEmpty()
                && !log.pages().isEmpty()
                && request.expiredPageBytes() > log.pages().getFirst().expiredBytes();
        if (offset > log.logStartOffset()) {
            requireNoHold(request);
        } else if (!updatesExpiredBytes) {
            return;
        }
        entry.addRecord(new MetadataRecord.LogStartAdvanced(request.partitionId(), offset, request.expiredPageBytes()));
        saveProducers(request);
    }

    /** Hides the records below the requested offset for the delay, unless they expire routinely before. */
    void hideRecords(AdvanceLogStart request) {
        RemoteLog log = getRemoteLog(request.partitionId());
        if (request.logStartOffset() <= log.logStartOffset()) {
            return;
        }
        requireNoHold(request);
        long nowMs = entry.getCurrentTimeMs();
        long purgeTimeMs = computePurgeTimeMs();
        List<HiddenRange> ranges = new ArrayList<>(log.hiddenRanges());
        if (!ranges.isEmpty()
                && (ranges.size() >= MAX_RANGE_COUNT
                        || purgeTimeMs <= ranges.getLast().purgeTimeMs()
                        || nowMs - ranges.getLast().hideTimeMs()
                                < entry.getInputs().deletionDelayMs() / RANGES_PER_DELAY)) {
            HiddenRange last = ranges.removeLast();
            ranges.add(
                    new HiddenRange(last.startOffset(), last.hideTimeMs(), Math.max(last.purgeTimeMs(), purgeTimeMs)));
        } else {
            ranges.add(new HiddenRange(log.logStartOffset(), nowMs, purgeTimeMs));
        }
        entry.addRecord(new MetadataRecord.HiddenRangesChanged(
                request.partitionId(), request.logStartOffset(), List.copyOf(ranges)));
        saveProducers(request);
    }

    /** A segment that was committed after the leader made the request has a later state. */
    private void saveProducers(AdvanceLogStart request) {
        SavedProducers producers = request.producers();
        if (producers != null
                && producers.snapshot().length() <= SavedProducers.MAX_SNAPSHOT_LENGTH
                && producers.endOffset() >= getRemoteLog(request.partitionId()).endOffset()) {
            entry.addRecord(new MetadataRecord.ProducersSaved(request.partitionId(), producers));
        }
    }

    /** Stores the limits of {@code topic} if {@code newConfig} lowers one, and removes them once it has them again. */
    void recordRetentionChange(Topic topic, TopicConfig newConfig) {
        RetentionLimits oldLimits = RetentionLimits.fromConfig(topic.config());
        RetentionLimits newLimits = RetentionLimits.fromConfig(newConfig);
        PreviousRetention previous = topic.previousRetention();
        if (newLimits.isLowerThan(oldLimits)
                && entry.getInputs().deletionDelayMs() > 0
                && topic.getPolicy().appliesRetention()) {
            previous = new PreviousRetention(
                    previous == null ? oldLimits : oldLimits.computeMaximum(previous.limits()), computePurgeTimeMs());
        } else if (previous != null && !newLimits.isLowerThan(previous.limits())) {
            previous = null;
        }
        if (!Objects.equals(previous, topic.previousRetention())) {
            entry.addRecord(new MetadataRecord.PreviousRetentionChanged(topic.topicId(), previous));
        }
    }

    /** Undoes every pending deletion of a topic. A deleted topic gets {@code name}. */
    void undeleteTopic(UUID topicId, String name) {
        Topic topic = entry.requireTopic(topicId);
        if (!topic.hasPendingDeletion()) {
            throw new RequestException(
                    Errors.INVALID_REQUEST, "Topic '%s' has no pending deletion".formatted(topic.name()));
        }
        TopicConfig config = restoreRetention(topic);
        if (topic.isDeleted()) {
            if (TopicPolicy.selectPolicy(name).internal()) {
                throw new RequestException(
                        Errors.INVALID_TOPIC_EXCEPTION,
                        "The name %s is reserved for an internal topic".formatted(name));
            }
            entry.requireFreeTopicName(name);
            restoreVisibility(topic, name);
        }
        if (!config.equals(topic.config())) {
            entry.addRecord(new MetadataRecord.TopicChanged(
                    topicId, entry.requireTopic(topicId).name(), config));
        }
        for (int index = 0; index < topic.partitions().size(); index++) {
            RemoteLog log = topic.partitions().get(index).remoteLog();
            if (!log.hiddenRanges().isEmpty()) {
                entry.addRecord(new MetadataRecord.HiddenRangesChanged(
                        new PartitionId(topicId, index), log.getRetainedStartOffset(), List.of()));
            }
        }
        endPreviousRetention(topicId);
    }

    /** Completes every pending deletion of a topic. It changes nothing if there is none. */
    void purgeTopic(UUID topicId) {
        Topic topic = entry.getImage().getTopic(topicId);
        if (topic == null || !topic.hasPendingDeletion()) {
            return;
        }
        if (!entry.getImage().deletionQueue().enabled()) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION, "Object deletion is off since the restore; run 'tierlog enable-deletion'");
        }
        if (topic.isDeleted()) {
            HoldDecisions.requireNoHold(topic);
            removeTopic(topic);
            return;
        }
        List<MetadataRecord> records = new ArrayList<>();
        for (int index = 0; index < topic.partitions().size(); index++) {
            RemoteLog log = topic.partitions().get(index).remoteLog();
            if (!log.hiddenRanges().isEmpty()) {
                HoldDecisions.requireNoHoldBelow(topic, index, log.logStartOffset());
                records.add(new MetadataRecord.HiddenRangesChanged(
                        new PartitionId(topicId, index), log.logStartOffset(), List.of()));
            }
        }
        records.forEach(entry::addRecord);
        endPreviousRetention(topicId);
    }

    /** Purges what has reached its purge time and is not held. After a restore it waits until deletion is enabled. */
    void purgeDueDeletions() {
        if (!entry.getImage().deletionQueue().enabled()) {
            return;
        }
        long nowMs = entry.getImage().clusterTimeMs();
        int maxRecordCount = entry.getRecords().size() + MAX_RECORDS_PER_TICK;
        for (Topic topic : entry.getImage().topics().values()) {
            if (entry.getRecords().size() >= maxRecordCount) {
                return;
            }
            if (topic.isDeleted()
                    && topic.purgeTimeMs() <= nowMs
                    && topic.holds().isEmpty()) {
                removeTopic(topic);
                continue;
            }
            PreviousRetention previous = topic.previousRetention();
            if (previous != null && previous.purgeTimeMs() <= nowMs && !topic.isDeleted()) {
                endPreviousRetention(topic.topicId());
            }
        }
        for (PartitionId partitionId : entry.updatePartitionIndex().listWithHiddenRanges()) {
            if (entry.getRecords().size() < maxRecordCount) {
                purgeDueRanges(entry.requireTopic(partitionId.topicId()), partitionId.index(), nowMs);
            }
        }
    }

    /** Nobody could read or hold the records of {@code deletedTopic}, so they do not expire for as long as it was deleted. */
    private void suspendExpiry(Topic deletedTopic) {
        // The first term is too low if the delay was lowered since, and the second if a suspension was still running.
        long deletedDurationMs = Math.max(
                Math.max(0, computePurgeTimeMs() - deletedTopic.purgeTimeMs()),
                deletedTopic.minExpiryTimeMs() == 0 ? 0 : entry.getCurrentTimeMs() - deletedTopic.minExpiryTimeMs());
        entry.addRecord(new MetadataRecord.ExpirySuspended(
                deletedTopic.topicId(),
                Math.max(entry.getCurrentTimeMs(), deletedTopic.minExpiryTimeMs()) + deletedDurationMs));
    }

    private void purgeDueRanges(Topic topic, int partitionIndex, long nowMs) {
        RemoteLog log = topic.partitions().get(partitionIndex).remoteLog();
        long holdOffset = topic.findHoldOffset(partitionIndex);
        List<HiddenRange> ranges = new ArrayList<>(log.hiddenRanges());
        while (!ranges.isEmpty()
                && ranges.getFirst().purgeTimeMs() <= nowMs
                && ranges.getFirst().startOffset() < holdOffset) {
            HiddenRange range = ranges.removeFirst();
            if (holdOffset
                    < (ranges.isEmpty()
                            ? log.logStartOffset()
                            : ranges.getFirst().startOffset())) {
                ranges.addFirst(new HiddenRange(holdOffset, range.hideTimeMs(), range.purgeTimeMs()));
            }
        }
        if (!ranges.equals(log.hiddenRanges())) {
            entry.addRecord(new MetadataRecord.HiddenRangesChanged(
                    new PartitionId(topic.topicId(), partitionIndex), log.logStartOffset(), List.copyOf(ranges)));
        }
    }

    /** The record also makes the controller copy the entry to the bucket at once, so undelete and purge always add it. */
    private void endPreviousRetention(UUID topicId) {
        entry.addRecord(new MetadataRecord.PreviousRetentionChanged(topicId, null));
    }

    private static TopicConfig restoreRetention(Topic topic) {
        PreviousRetention previous = topic.previousRetention();
        if (previous == null) {
            return topic.config();
        }
        RetentionLimits currentLimits = RetentionLimits.fromConfig(topic.config());
        RetentionLimits limits = currentLimits.computeMaximum(previous.limits());
        Map<String, String> settings = new TreeMap<>(topic.config().explicitSettings());
        if (limits.retentionMs() != currentLimits.retentionMs()) {
            settings.put("retention.ms", Long.toString(limits.retentionMs()));
        }
        if (limits.retentionBytes() != currentLimits.retentionBytes()) {
            settings.put("retention.bytes", Long.toString(limits.retentionBytes()));
        }
        return TopicConfig.parseSettings(settings);
    }

    private void removeTopic(Topic topic) {
        retireName(topic);
        entry.addRecord(new MetadataRecord.TopicDeleted(topic.topicId()));
        entry.getInputs().logReports().removeTopic(topic.topicId());
    }

    private void requireNoHold(AdvanceLogStart request) {
        HoldDecisions.requireNoHoldBelow(
                entry.requireVisibleTopic(request.partitionId().topicId()),
                request.partitionId().index(),
                request.logStartOffset());
    }

    private RemoteLog getRemoteLog(PartitionId partitionId) {
        return entry.requirePartition(partitionId).remoteLog();
    }

    private long computePurgeTimeMs() {
        return entry.getCurrentTimeMs() + entry.getInputs().deletionDelayMs();
    }
}
