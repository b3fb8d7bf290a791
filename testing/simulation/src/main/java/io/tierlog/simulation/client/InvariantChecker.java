package io.tierlog.simulation.client;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.CompactionConfig;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.simulation.check.CommitHistory;
import io.tierlog.simulation.check.CompactionCheck;
import io.tierlog.simulation.check.DeletionCheck;
import io.tierlog.simulation.check.MoveCheck;
import io.tierlog.simulation.check.RetentionCheck;
import io.tierlog.simulation.check.SkipCheck;
import io.tierlog.simulation.check.SurvivalCheck;
import io.tierlog.simulation.check.TailCheck;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import io.tierlog.storage.LocalLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks, after every event, the invariants that can be read from the logs, the metadata and the bucket. */
public final class InvariantChecker {
    private static final Logger LOG = LoggerFactory.getLogger(InvariantChecker.class);

    /** What has been observed of one partition. */
    private static final class Observation {
        private final PartitionHistory history;
        private final CommitHistory commits;
        private final CompactionCheck compaction;
        private final SkipCheck skips;
        private long checkedOffset;

        /** The highest end offsets of the reads that have been compared with the bucket. */
        private long checkedReadOffset;

        private long checkedCommittedReadOffset;

        /** The highest end offset that was acknowledged with {@code remote.ack.enable}. */
        private long acknowledgedEndOffset;

        private @Nullable Partition partition;
        private @Nullable TopicConfig config;

        Observation(PartitionId partitionId, SimulatedCluster cluster, SimulatedBucket bucket) {
            Partition created = cluster.getImage().getPartition(partitionId);
            this.commits =
                    new CommitHistory(created == null ? 0 : created.remoteLog().firstOffset());
            this.skips = new SkipCheck(cluster, partitionId, commits);
            this.compaction = new CompactionCheck(bucket, partitionId, commits);
            this.history = new PartitionHistory(partitionId);
        }
    }

    private final SimulatedCluster cluster;
    private final SimulatedBucket bucket;
    private final SurvivalCheck survivalCheck;
    private final TailCheck tailCheck;
    private final DeletionCheck deletionCheck;
    private final MoveCheck moveCheck;
    private final Map<PartitionId, Observation> observations = new LinkedHashMap<>();
    private final Map<String, RemoteSegment> committedSegments = new HashMap<>();
    private MetadataImage checkedImage = MetadataImage.EMPTY;

    public InvariantChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.deletionCheck = new DeletionCheck(cluster, (partitionId, offsets, config) -> {
            Observation observation = observations.get(partitionId);
            return observation == null || isExpired(observation, offsets.startOffset(), offsets.endOffset(), config);
        });
        this.survivalCheck = new SurvivalCheck(cluster);
        this.tailCheck = new TailCheck(cluster);
        this.moveCheck = new MoveCheck(cluster);
        this.bucket = cluster.getSimulation().getObjectStore().getBucket();
        cluster.getSimulation().addEventHook(this::checkInvariants);
        bucket.addDeletionListener(this::checkDeletion);
    }

    /** Returns the history of a partition, and checks the partition from now on. */
    public PartitionHistory getHistory(PartitionId partitionId) {
        return observations.computeIfAbsent(partitionId, this::createObservation).history;
    }

    private Observation createObservation(PartitionId partitionId) {
        Observation observation = new Observation(partitionId, cluster, bucket);
        survivalCheck.addPartition(partitionId, observation.commits);
        observation.history.setAcknowledgementListener(endOffset -> {
            if (cluster.getImage().getPartition(partitionId) != null
                    && getConfig(observation).remoteAckEnabled()) {
                tailCheck.checkAcknowledgement(partitionId, observation.commits, endOffset);
                observation.acknowledgedEndOffset = Math.max(observation.acknowledgedEndOffset, endOffset);
            }
        });
        return observation;
    }

    /** Checks that a fetch or a latest offset may show the offsets below {@code endOffset}. */
    public void checkRead(PartitionId partitionId, long endOffset, boolean readCommitted) {
        checkCommitted(partitionId, endOffset);
        Observation observation = Objects.requireNonNull(observations.get(partitionId));
        long checkedOffset = readCommitted ? observation.checkedCommittedReadOffset : observation.checkedReadOffset;
        if (endOffset > checkedOffset
                && cluster.getImage().getPartition(partitionId) != null
                && hasRemoteAck(observation)) {
            tailCheck.checkRead(partitionId, observation.commits, endOffset, readCommitted);
            observation.checkedReadOffset = Math.max(observation.checkedReadOffset, endOffset);
            observation.checkedCommittedReadOffset = readCommitted ? endOffset : observation.checkedCommittedReadOffset;
        }
    }

    /** Checks that a client's response for the offsets below {@code endOffset} is committed. */
    public void checkCommitted(PartitionId partitionId, long endOffset) {
        Observation observation = Objects.requireNonNull(observations.get(partitionId));
        Partition partition = cluster.getImage().getPartition(partitionId);
        long committedOffset = Math.max(
                observation.commits.getEndOffset(),
                partition == null ? 0 : partition.remoteLog().endOffset());
        observation.history.checkCondition(
                endOffset <= committedOffset,
                "High watermark: a client saw endOffset=%d above committedOffset=%d",
                endOffset,
                committedOffset);
    }

    /** Returns the first offset at or after {@code offset} that {@code partition recover} has never skipped. */
    public long skipGaps(PartitionId partitionId, long offset) {
        return getCommits(partitionId).skipGaps(offset);
    }

    public CommitHistory getCommits(PartitionId partitionId) {
        return Objects.requireNonNull(observations.get(partitionId)).commits;
    }

    public CompactionCheck getCompactionCheck(PartitionId partitionId) {
        return Objects.requireNonNull(observations.get(partitionId)).compaction;
    }

    public TailCheck getTailCheck() {
        return tailCheck;
    }

    public MoveCheck getMoveCheck() {
        return moveCheck;
    }

    public DeletionCheck getDeletionCheck() {
        return deletionCheck;
    }

    public SurvivalCheck getSurvivalCheck() {
        return survivalCheck;
    }

    /** Starts again from a restored image, which may have an older log start offset and other copies of recent segments. */
    public void acceptRestore() {
        for (Observation observation : observations.values()) {
            observation.partition = null;
            observation.history.resetEarliestOffset();
        }
    }

    /**
     * Returns the task that accepts a rollback of every disk to this moment. The records that are committed until it runs may then be
     * lost, but their offsets must get no others.
     */
    public Runnable prepareRollback() {
        Map<Observation, Long> endOffsets = new LinkedHashMap<>();
        observations.values().forEach(observation -> endOffsets.put(observation, observation.commits.getEndOffset()));
        return () -> endOffsets.forEach((observation, endOffset) -> {
            observation.commits.removeCommitsFrom(endOffset);
            observation.history.acceptRollback(endOffset);
        });
    }

    /** Returns the data objects and incomplete multipart uploads that the metadata does not refer to. */
    public List<String> findOrphans() {
        Stream<String> objects =
                bucket.getKeys().stream().filter(key -> ObjectKeys.parseKey(key) != null && !isReferenced(key));
        return Stream.concat(
                        objects, bucket.getOpenUploads().stream().map(upload -> "multipart upload of " + upload.key()))
                .toList();
    }

    private boolean isReferenced(String key) {
        ObjectKeys.ParsedKey parsed = ObjectKeys.parseKey(key);
        Partition partition = parsed == null ? null : cluster.getImage().getPartition(parsed.partitionId());
        if (parsed == null || partition == null) {
            return false;
        }
        if (parsed.upload().kind() != OpenUpload.Kind.MANIFEST_PAGE
                && partition.remoteLog().compaction() != null
                && observations.containsKey(parsed.partitionId())) {
            return getCompactionCheck(parsed.partitionId()).isInChain(key);
        }
        RemoteSegment segment = committedSegments.get(key);
        return segment != null
                ? segment.endOffset() > partition.remoteLog().getRetainedStartOffset()
                : partition.remoteLog().pages().stream()
                        .anyMatch(page -> page.pageId().equals(parsed.upload().objectId()));
    }

    private void checkDeletion(String key) {
        if (isReferenced(key)) {
            cluster.getSimulation().schedule(Duration.ZERO, () -> {
                throw new AssertionError(
                        "Publish, then delete: the referenced object key=%s was deleted".formatted(key));
            });
        }
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    private void checkInvariants() {
        MetadataImage image = cluster.getImage();
        for (Observation observation : observations.values()) {
            Partition partition = image.getPartition(observation.history.getPartitionId());
            if (partition == null) {
                continue;
            }
            Partition previous = observation.partition;
            if (previous == null && observation.commits.getEndOffset() == observation.commits.getFirstOffset()) {
                // A partition that is added after a restore starts above a gap, which its replicas may have passed.
                recordGaps(observation, partition.remoteLog());
            }
            checkReplicas(observation, partition);
            if (partition != previous) {
                observation.skips.checkState(partition.state(), hasRemoteAck(observation));
                observation.commits.observeRemoteLog(partition.remoteLog());
                recordGaps(observation, partition.remoteLog());
                tailCheck.checkObjects(observation.history.getPartitionId(), observation.commits);
            }
            if (partition != previous || observation.commits.getEndOffset() != observation.checkedOffset) {
                checkDurability(observation, partition);
            }
            CompactionConfig compaction = previous != null && partition.remoteLog() == previous.remoteLog()
                    ? null
                    : getConfig(observation).compaction();
            if (compaction != null) {
                observation.compaction.observeChain(
                        image.clusterId(),
                        partition.remoteLog(),
                        compaction,
                        previous != null,
                        cluster.getSimulation().getNowNanos());
            }
            if (previous == null) {
                partition
                        .remoteLog()
                        .segments()
                        .forEach(segment ->
                                recordSegment(image.clusterId(), observation.history.getPartitionId(), segment));
            } else if (partition.remoteLog() != previous.remoteLog()) {
                checkRemoteChain(observation, previous, partition.remoteLog(), image.clusterId());
            }
            if (previous != null && partition != previous && !partition.state().equals(previous.state())) {
                LOG.debug(
                        "partition={} is now {}",
                        observation.history.getPartitionId().index(),
                        partition.state());
            }
            observation.partition = partition;
            if (image != checkedImage) {
                observation.config = getConfig(observation);
            }
        }
        if (image != checkedImage) {
            deletionCheck.checkImage(image);
            moveCheck.checkImage(image);
        }
        checkedImage = image;
    }

    private void recordGaps(Observation observation, RemoteLog remoteLog) {
        PartitionId partitionId = observation.history.getPartitionId();
        List<OffsetRange> newGaps = remoteLog.gaps().stream()
                .filter(gap -> !observation.commits.getGaps().contains(gap))
                .toList();
        List<OffsetRange> lostRanges = newGaps.stream()
                .filter(gap -> !isSuperseded(observation, gap, remoteLog))
                .toList();
        if (!lostRanges.isEmpty()) {
            LOG.info("partition={} has gaps={}", partitionId, lostRanges);
            long committedEndOffset = checkedImage.getCommittedLog(partitionId).endOffset();
            survivalCheck.checkGaps(
                    partitionId, lostRanges, Math.max(committedEndOffset, observation.acknowledgedEndOffset));
            lostRanges.forEach(gap -> tailCheck.checkGap(partitionId, gap));
            lostRanges.forEach(gap -> observation.history.addGap(
                    gap, hasRemoteAck(observation) ? gap.startOffset() + ReadAhead.MARGIN : Long.MAX_VALUE));
        }
        newGaps.forEach(observation.commits::addGap);
    }

    /** A checkpoint of the offsets topic replaces the records before it; the committers check that it has their offsets. */
    private static boolean isSuperseded(Observation observation, OffsetRange gap, RemoteLog remoteLog) {
        return gap.endOffset() <= Math.min(remoteLog.getObsoleteEndOffset(), observation.commits.getEndOffset())
                && gap.endOffset()
                        <= Math.max(remoteLog.getRetainedStartOffset(), observation.history.getDeletableEndOffset());
    }

    private boolean hasRemoteAck(Observation observation) {
        UUID topicId = observation.history.getPartitionId().topicId();
        return getConfig(observation).remoteAckEnabled()
                && !topicId.equals(cluster.getImage().topicIdsByName().get(Topic.OFFSETS_TOPIC_NAME));
    }

    private TopicConfig getConfig(Observation observation) {
        UUID topicId = observation.history.getPartitionId().topicId();
        return Objects.requireNonNull(cluster.getImage().getTopic(topicId)).config();
    }

    /** One entry may hold both a removal and a later change of the settings, so either configuration justifies it. */
    private void checkRemoval(Observation observation, long previousOffset, long logStartOffset) {
        long startOffset = Math.max(previousOffset, observation.history.getDeletableEndOffset());
        TopicConfig config = getConfig(observation);
        observation.history.checkCondition(
                logStartOffset >= previousOffset
                        && Stream.of(config, Objects.requireNonNullElse(observation.config, config))
                                .anyMatch(candidate -> isExpired(observation, startOffset, logStartOffset, candidate)),
                "Retention: logStartOffset moved from %d to %d, with deletableEndOffset=%d, retentionMs=%d and retentionBytes=%d",
                previousOffset,
                logStartOffset,
                observation.history.getDeletableEndOffset(),
                config.retentionMs(),
                config.retentionBytes());
    }

    private boolean isExpired(Observation observation, long startOffset, long endOffset, TopicConfig config) {
        long nowNanos = cluster.getSimulation().getNowNanos();
        return RetentionCheck.isExpired(observation.commits, startOffset, endOffset, config, nowNanos)
                || observation.compaction.exceedsRetentionBytes(endOffset, config);
    }

    private void checkReplicas(Observation observation, Partition partition) {
        // A leader that a reassignment has removed still commits until it applies that metadata.
        // A restored chain ends below evicted segments only at a damaged footer, or at uploads that were skipped.
        for (SimulatedBroker broker : cluster.getBrokers()) {
            int brokerId = broker.getBrokerId();
            LocalLog log = broker.findOpenLog(observation.history.getPartitionId());
            if (log != null) {
                observation.commits.observeLog(log, cluster.getSimulation().getNowNanos());
                if (broker.findReadyBroker() != null
                        && partition.state().replicas().contains(brokerId)
                        && log.getStartOffset() > partition.remoteLog().endOffset()
                        && log.getStartOffset() > findEvictableEndOffset(observation, partition.remoteLog())
                        && partition.remoteLog().detachedSegments().stream().allMatch(RemoteSegment::hasFooter)) {
                    observation.history.checkCondition(
                            false,
                            "Publish, then delete: brokerId=%d has startOffset=%d above remoteEndOffset=%d",
                            brokerId,
                            log.getStartOffset(),
                            partition.remoteLog().endOffset());
                }
            }
        }
    }

    private void checkDurability(Observation observation, Partition partition) {
        PartitionState state = partition.state();
        observation.checkedOffset = observation.commits.getEndOffset();
        if (observation.commits.getEndOffset() <= partition.remoteLog().endOffset()) {
            return;
        }
        observation.history.checkCondition(
                !state.fullyUploaded(),
                "The partition is marked fully uploaded with committedOffset=%d",
                observation.commits.getEndOffset());
        List<Integer> holders = new ArrayList<>(state.isr());
        state.eligibleReplicas().stream()
                .filter(brokerId -> !state.restartedReplicas().contains(brokerId))
                .forEach(holders::add);
        for (int brokerId : holders) {
            LocalLog log = cluster.getBroker(brokerId).findLog(observation.history.getPartitionId());
            observation.history.checkCondition(
                    log == null || log.getSyncedPosition().endOffset() >= observation.commits.getEndOffset(),
                    "Durable acknowledgement: brokerId=%d has synced %s, below committedOffset=%d, in %s",
                    brokerId,
                    log == null ? null : log.getSyncedPosition(),
                    observation.commits.getEndOffset(),
                    state);
        }
    }

    /** Returns whether the segment is newly committed. */
    private boolean recordSegment(UUID clusterId, PartitionId partitionId, RemoteSegment segment) {
        return committedSegments.putIfAbsent(ObjectKeys.formatSegmentKey(clusterId, partitionId, segment), segment)
                == null;
    }

    private void checkRemoteChain(Observation observation, Partition previous, RemoteLog remoteLog, UUID clusterId) {
        PartitionHistory history = observation.history;
        RemoteLog previousLog = previous.remoteLog();
        if (remoteLog.logStartOffset() < previousLog.logStartOffset()
                && remoteLog.getRetainedStartOffset() >= previousLog.getRetainedStartOffset()
                && deletionCheck.hasUndelete(cluster.getImage())) {
            history.observeUndelete(new OffsetRange(
                    previousLog.getRetainedStartOffset(), previousLog.skipGaps(previousLog.logStartOffset())));
        } else {
            checkRemoval(observation, previousLog.logStartOffset(), remoteLog.logStartOffset());
        }
        long expectedOffset = previousLog.endOffset();
        for (RemoteSegment segment : remoteLog.segments()) {
            String key = ObjectKeys.formatSegmentKey(clusterId, history.getPartitionId(), segment);
            if (segment.isCompacted()) {
                continue;
            }
            // After a restore, a segment can be committed a second time.
            if (!recordSegment(clusterId, history.getPartitionId(), segment)
                    && segment.startOffset() < previousLog.endOffset()) {
                continue;
            }
            // A segment that is committed below the log start offset leaves the chain in the same entry.
            history.checkCondition(
                    segment.startOffset() == remoteLog.skipGaps(expectedOffset)
                            || (segment.startOffset() > expectedOffset
                                    && segment.startOffset() <= remoteLog.skipGaps(remoteLog.getRetainedStartOffset())),
                    "One remote chain: %s was committed at remoteEndOffset=%d",
                    segment,
                    expectedOffset);
            history.checkCondition(
                    segment.endOffset() <= observation.commits.getEndOffset(),
                    "One remote chain: %s is above committedOffset=%d",
                    segment,
                    observation.commits.getEndOffset());
            // A recovery adds the complete objects of earlier leaders, whose records are compared below.
            history.checkCondition(
                    segment.uploaderEpoch() == previous.state().leaderEpoch()
                            || previousLog.detachedSegments().stream()
                                    .anyMatch(detached -> detached.segmentId().equals(segment.segmentId()))
                            || !previous.state().hasWritableLeader(),
                    "Fencing: %s was committed in leaderEpoch=%d",
                    segment,
                    previous.state().leaderEpoch());
            long replacedOffset = observation.commits.findOtherEpoch(
                    new OffsetRange(segment.startOffset(), segment.endOffset()), segment.dataEpoch());
            history.checkCondition(
                    replacedOffset < 0,
                    "One record per offset: another epoch committed offset=%d of %s",
                    replacedOffset,
                    segment);
            history.checkCondition(
                    bucket.findObject(key) != null, "The object of the committed %s does not exist", segment);
            expectedOffset = segment.endOffset();
        }
        history.checkCondition(
                remoteLog.skipGaps(Math.max(expectedOffset, remoteLog.getRetainedStartOffset()))
                                == remoteLog.endOffset()
                        || remoteLog.endOffset() <= remoteLog.getRetainedStartOffset(),
                "One remote chain: the segments end at %d, but remoteEndOffset=%d",
                expectedOffset,
                remoteLog.endOffset());
    }

    /**
     * Returns the first offset from the remote end offset on that is neither obsolete nor in a detached segment. Without
     * {@code remote.ack.enable}, as in the offsets topic, that includes what only the metadata before a restore made obsolete.
     */
    private long findEvictableEndOffset(Observation observation, RemoteLog remoteLog) {
        LongUnaryOperator skipObsoleteOffsets = hasRemoteAck(observation)
                ? offset -> remoteLog.skipGaps(Math.max(offset, remoteLog.getObsoleteEndOffset()))
                : observation.commits::skipObsoleteOffsets;
        long offset = skipObsoleteOffsets.applyAsLong(remoteLog.endOffset());
        for (RemoteSegment segment : remoteLog.detachedSegments()) {
            if (segment.startOffset() <= offset && offset < segment.endOffset()) {
                offset = skipObsoleteOffsets.applyAsLong(segment.endOffset());
            }
        }
        return offset;
    }
}
