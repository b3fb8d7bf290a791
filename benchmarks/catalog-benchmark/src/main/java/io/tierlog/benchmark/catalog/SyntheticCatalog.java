package io.tierlog.benchmark.catalog;

import io.tierlog.common.Endpoint;
import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.metadata.AuditLog;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteLogComponents;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TailStreams;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.decision.DecisionInputs;
import io.tierlog.metadata.decision.EntryBuilder;
import io.tierlog.metadata.decision.LogReports;
import io.tierlog.metadata.rpc.BrokerStart;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ManifestPages;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.tiering.TieringConfig;
import io.tierlog.tiering.scrub.ScrubConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.pcollections.TreePVector;

/**
 * Writes what 180 days of uploads leave behind: every manifest page in the bucket, and the image that refers to them. The
 * only segment objects are each partition's last one, those that are looked up, and empty ones for those that expire.
 */
final class SyntheticCatalog {
    static final String TOPIC = "history";

    private static final long RETENTION_MS = Duration.ofDays(180).toMillis();
    private static final int SEGMENT_BYTES = 256 << 20;
    private static final int RECORDS_PER_SEGMENT = 256 << 10;
    private static final int FOOTER_BYTES = 50 << 10;
    private static final int LOOKUP_SEGMENT_RECORD_COUNT = 8192;

    /** A segment at the front of a chain, whose object is {@code file}. */
    record ExpiringSegment(long endOffset, long expiryTimeMs, Path file) {}

    private final CatalogOptions options;
    private final Path bucketDirectory;
    private final TieringConfig tiering;
    private final UUID clusterId = UUID.randomUUID();
    private final long startTimeMs = System.currentTimeMillis();
    private final Map<Integer, List<ExpiringSegment>> expiringSegments = new ConcurrentHashMap<>();
    private final Map<Integer, RemoteSegment> lookupSegments = new ConcurrentHashMap<>();
    private final LongAdder pageBytes = new LongAdder();

    SyntheticCatalog(CatalogOptions options, Path bucketDirectory) {
        this.options = options;
        this.bucketDirectory = bucketDirectory;
        this.tiering = TieringConfig.createDefault(
                bucketDirectory,
                OptionalLong.empty(),
                ProcessBudget.divideLimits(1L << 30, 1L << 30, 4096, 1),
                ScrubConfig.DISABLED);
    }

    /** Writes the objects, and returns the image of a cluster that was stopped with everything uploaded. */
    MetadataImage writeCatalog() throws IOException {
        for (String prefix : ObjectKeys.listHashPrefixes(clusterId)) {
            Files.createDirectories(bucketDirectory.resolve(prefix));
        }
        UUID bucketId = writeMarker(bucketDirectory, clusterId);
        MetadataImage image = createImageWithoutHistory();
        Topic topic = Objects.requireNonNull(image.getTopic(TOPIC));
        List<Partition> partitions = IntStream.range(0, options.partitionCount)
                .parallel()
                .mapToObj(index -> new Partition(
                        createStoppedState(topic.partitions().get(index).state()),
                        writeChain(new PartitionId(topic.topicId(), index))))
                .toList();
        return image.withChanges(copy -> {
            copy.clusterId = clusterId;
            copy.bucketId = bucketId;
            copy.position = MetadataPosition.NONE;
            copy.clusterTimeMs = startTimeMs;
            copy.topics = image.topics()
                    .plus(
                            topic.topicId(),
                            new Topic(topic.topicId(), TOPIC, topic.config(), TreePVector.from(partitions)));
            copy.tail = TailStreams.EMPTY;
            copy.auditLog = AuditLog.EMPTY;
        });
    }

    /** Marks the bucket as that of {@code clusterId}, and returns the {@link MetadataImage#bucketId}. */
    static UUID writeMarker(Path bucketDirectory, UUID clusterId) throws IOException {
        UUID bucketId = UUID.randomUUID();
        Files.createDirectories(bucketDirectory.resolve(MetadataListing.formatPrefix(clusterId)));
        Files.createFile(bucketDirectory.resolve(MetadataListing.formatMarkerKey(clusterId, bucketId)));
        return bucketId;
    }

    List<ExpiringSegment> getExpiringSegments(int partitionIndex) {
        return Objects.requireNonNull(expiringSegments.get(partitionIndex));
    }

    /** Returns the 90-day-old segment of one of the first {@code 2 * lookupCount} partitions. */
    RemoteSegment getLookupSegment(int partitionIndex) {
        return Objects.requireNonNull(lookupSegments.get(partitionIndex));
    }

    long getPageBytes() {
        return pageBytes.sum();
    }

    private MetadataImage createImageWithoutHistory() {
        EntryBuilder entry = new EntryBuilder(
                MetadataImage.EMPTY, new DecisionInputs(new SplittableRandom(), _ -> true, new LogReports()));
        entry.formatCluster(clusterId, startTimeMs);
        // Nothing connects to a fenced broker, and each process registers with its own addresses.
        Endpoint address = new Endpoint("127.0.0.1", 1);
        for (int brokerId = 1; brokerId <= options.brokerCount; brokerId++) {
            entry.registerBroker(new BrokerStart(
                    clusterId,
                    brokerId,
                    UUID.randomUUID(),
                    UUID.randomUUID(),
                    address,
                    null,
                    address,
                    null,
                    1,
                    false,
                    0));
        }
        // The jitter halves the mean age at which a segment closes.
        String segmentMs = Long.toString(Math.round(2000 * options.partitionCount / options.expiryRate));
        Map<String, String> settings = Map.of(
                "retention.ms", Long.toString(RETENTION_MS), "segment.ms", segmentMs, "segment.jitter.ms", segmentMs);
        entry.decideRequest(new ControllerRequest.CreateTopic(
                TOPIC, options.partitionCount, 3, List.of(), new TreeMap<>(settings), false));
        for (BrokerRegistration broker : entry.getImage().brokers().values()) {
            entry.changeBrokerStatus(broker.brokerId(), broker.brokerEpoch(), BrokerRegistration.Status.FENCED);
        }
        return entry.getImage();
    }

    private PartitionState createStoppedState(PartitionState state) {
        return new PartitionState(
                state.replicas(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                PartitionState.NO_LEADER,
                options.epochCount,
                state.partitionEpoch(),
                state.minIsrSize(),
                /* readOnly= */ false,
                /* fullyUploaded= */ true,
                LogPosition.NO_EPOCH,
                /* restoreReportCount= */ 0,
                List.of(),
                null,
                ReadAhead.INITIAL,
                false);
    }

    private RemoteLog writeChain(PartitionId partitionId) {
        SplittableRandom random = new SplittableRandom();
        List<RemoteSegment> entries = new ArrayList<>();
        List<EpochStart> epochs = new ArrayList<>();
        long offset = 0;
        for (int index = 0; index < options.getEntriesPerPartition(); index++) {
            int epoch = (int) ((long) index * options.epochCount / options.getEntriesPerPartition());
            if (epoch == epochs.size()) {
                epochs.add(new EpochStart(epoch, offset));
            }
            entries.add(createEntry(
                    new SegmentFooter.Identity(clusterId, partitionId, createId(random), epoch, offset),
                    index,
                    random));
            offset = entries.getLast().endOffset();
        }
        expiringSegments.put(
                partitionId.index(),
                entries.stream()
                        .limit(options.getExpiringEntryCount())
                        .map(entry -> new ExpiringSegment(
                                entry.endOffset(),
                                entry.commitTimeMs() + RETENTION_MS,
                                writeObject(ObjectKeys.formatSegmentKey(clusterId, partitionId, entry), new byte[0])))
                        .toList());
        // The partitions are at all stages between two rewrites of their last page.
        int pagedCount = entries.size()
                - tiering.uploads().recentEntryCount()
                - random.nextInt(2 * tiering.uploads().recentEntryCount());
        List<PageReference> pages = new ArrayList<>();
        for (int index = 0; index < pagedCount; index += tiering.uploads().pageEntryCount()) {
            List<RemoteSegment> pageEntries = entries.subList(
                    index, Math.min(pagedCount, index + tiering.uploads().pageEntryCount()));
            ManifestPages.EncodedPage page = ManifestPages.encodePage(
                    partitionId, createId(random), pageEntries.getLast().uploaderEpoch(), pageEntries, 0);
            writeObject(ObjectKeys.formatPageKey(clusterId, partitionId, page.reference()), page.content());
            pageBytes.add(page.content().length);
            pages.add(page.reference());
        }
        RemoteLogComponents log = new RemoteLogComponents();
        log.endOffset = offset;
        log.pages = pages;
        log.segments = List.copyOf(entries.subList(pagedCount, entries.size()));
        log.epochs = epochs;
        return log.buildRemoteLog();
    }

    private RemoteSegment createEntry(SegmentFooter.Identity identity, int index, SplittableRandom random) {
        int partitionIndex = identity.partitionId().index();
        long commitTimeMs = computeCommitTimeMs(partitionIndex, index);
        if (index == options.getEntriesPerPartition() - 1) {
            // The first leader reads the producer state from this object.
            return writeSegment(identity, 1, commitTimeMs);
        }
        if (partitionIndex < 2 * options.lookupCount
                && index == (options.getExpiringEntryCount() + options.getEntriesPerPartition()) / 2) {
            return lookupSegments.computeIfAbsent(
                    partitionIndex, _ -> writeSegment(identity, LOOKUP_SEGMENT_RECORD_COUNT, commitTimeMs));
        }
        return new RemoteSegment(
                identity.segmentId(),
                identity.uploaderEpoch(),
                identity.startOffset(),
                identity.startOffset() + RECORDS_PER_SEGMENT - random.nextInt(1000),
                identity.uploaderEpoch(),
                SEGMENT_BYTES - random.nextInt(1 << 20),
                commitTimeMs,
                random.nextLong(),
                SEGMENT_BYTES / 4 - random.nextInt(1 << 20),
                FOOTER_BYTES,
                commitTimeMs);
    }

    /** The expiring entries of all partitions follow each other at the expiry rate, and the rest is spread up to now. */
    private long computeCommitTimeMs(int partitionIndex, int index) {
        int expiringCount = options.getExpiringEntryCount();
        double intervalMs = 1000 / options.expiryRate;
        double expiringSpanMs = intervalMs * expiringCount * options.partitionCount;
        double elapsedMs = index < expiringCount
                ? intervalMs * ((double) index * options.partitionCount + partitionIndex)
                : expiringSpanMs
                        + (RETENTION_MS - expiringSpanMs)
                                * (index + 1 - expiringCount)
                                / (options.getEntriesPerPartition() - expiringCount);
        return startTimeMs - RETENTION_MS + (long) elapsedMs;
    }

    private RemoteSegment writeSegment(SegmentFooter.Identity identity, int recordCount, long commitTimeMs) {
        try {
            SyntheticSegment segment =
                    SyntheticSegment.encodeSegment(identity, recordCount, commitTimeMs, tiering.chunkBytes());
            writeObject(identity.formatKey(), segment.content());
            return segment.entry();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The local store keeps one plain file per object. */
    private Path writeObject(String key, byte[] content) {
        try {
            return Files.write(bucketDirectory.resolve(key), content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static UUID createId(SplittableRandom random) {
        return new UUID(random.nextLong(), random.nextLong());
    }
}
