package io.tierlog.controller.standby;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The records of one tail stream that a replica of the bucket holds. Any key may be missing, so no index is trusted for the objects
 * before it, unless all of their keys are listed.
 *
 * @param presentSequences the keys with an object or a seal, and those whose blocks a later object repeats
 * @param objectEndSequence the sequence after the highest object, and at least the trim
 */
record StreamSurvey(TailStream stream, Set<Long> presentSequences, long objectEndSequence, List<Piece> pieces) {
    /** How far below its trim a stream is searched for the records of a missing segment: over 30 minutes at the default PUT rate. */
    private static final long MAX_TRIMMED_KEY_COUNT = 100_000;

    private static final int READ_BATCH_SIZE = 32;

    /** Records whose objects are all present, from the key {@code startSequence} on. */
    record Piece(long startSequence, TailExtent extent) {}

    /** Surveys the streams of {@code image}, and the later ones whose registration has not arrived. */
    static List<StreamSurvey> surveyStreams(ReplicaBucket bucket, MetadataImage image, boolean includesTrimmedKeys)
            throws IOException {
        List<TailStream> streams = new ArrayList<>(image.tail().streams().values());
        ReplicaBucket.applyToAll(
                        IntStream.range(0, TailStream.KEY_SLOT_COUNT).boxed().toList(),
                        slot -> listLaterStreams(bucket, image, slot))
                .forEach(streams::addAll);
        return ReplicaBucket.applyToAll(streams, stream -> {
            long startSequence = Math.max(0, stream.trimSequence() - (includesTrimmedKeys ? MAX_TRIMMED_KEY_COUNT : 0));
            return surveyStream(bucket, stream, new TailKey(image.clusterId(), stream, startSequence));
        });
    }

    /** Returns the first key from {@code startSequence} on outside {@link #presentSequences}, and at most {@link #objectEndSequence}. */
    long findFirstMissingSequence(long startSequence) {
        long sequence = startSequence;
        while (sequence < objectEndSequence && presentSequences.contains(sequence)) {
            sequence++;
        }
        return sequence;
    }

    /** The slot stands in for the unknown broker, which only selects the replaying replica. */
    private static List<TailStream> listLaterStreams(ReplicaBucket bucket, MetadataImage image, int slot)
            throws IOException, InterruptedException {
        TailKey firstKey = new TailKey(image.clusterId(), slot, image.tail().nextStreamId(), 0);
        return bucket.listObjects(firstKey.formatSlotPrefix(), firstKey.formatStreamPrefix(), _ -> true).stream()
                .flatMap(object -> Stream.ofNullable(TailKey.parseKey(object.key())))
                .map(TailKey::streamId)
                .distinct()
                .map(streamId -> new TailStream(
                        streamId,
                        slot,
                        /* brokerEpoch= */ 0,
                        TailStream.Status.ABANDONED,
                        image.clusterTimeMs(),
                        /* trimSequence= */ 0,
                        MetadataPosition.NONE.index(),
                        TailStream.UNSEALED,
                        List.of(),
                        /* requiresSeal= */ false,
                        /* lacksLastObject= */ false,
                        slot))
                .toList();
    }

    private static StreamSurvey surveyStream(ReplicaBucket bucket, TailStream stream, TailKey firstKey)
            throws IOException, InterruptedException {
        Set<Long> presentSequences = ConcurrentHashMap.newKeySet();
        List<List<ObjectSummary>> runs = new ArrayList<>();
        long previousSequence = -1;
        for (ObjectSummary object : bucket.listObjects(
                firstKey.formatStreamPrefix(),
                firstKey.formatPreviousKey(),
                listed -> TailKey.parseKey(listed.key()) != null)) {
            long sequence = TailKey.parseSequence(object.key());
            presentSequences.add(sequence);
            if (object.sizeBytes() > 0) {
                if (runs.isEmpty() || sequence != previousSequence + 1) {
                    runs.add(new ArrayList<>());
                }
                runs.getLast().add(object);
                previousSequence = sequence;
            }
        }
        List<Piece> pieces = ReplicaBucket.applyToAll(runs, run -> readRun(bucket, run, presentSequences)).stream()
                .flatMap(List::stream)
                .toList();
        return new StreamSurvey(
                stream, presentSequences, Math.max(stream.trimSequence(), previousSequence + 1), pieces);
    }

    /** Reads consecutive objects from both ends, each up to an index without bases. The difference of those two has the records between them. */
    private static List<Piece> readRun(ReplicaBucket bucket, List<ObjectSummary> run, Set<Long> presentSequences)
            throws IOException {
        Deque<ObjectSummary> unreadObjects = new ArrayDeque<>(run);
        List<TailObject> lowerIndexes = readUntilCompleteIndex(bucket, unreadObjects);
        List<TailObject> upperIndexes = readUntilCompleteIndex(bucket, unreadObjects.reversed());
        List<Piece> pieces = new ArrayList<>();
        for (TailObject index :
                Stream.concat(lowerIndexes.stream(), upperIndexes.stream()).toList()) {
            LongStream.range(index.position().firstSequence(), index.position().sequence())
                    .forEach(presentSequences::add);
            index.sections()
                    .forEach(section -> pieces.add(new Piece(index.position().sequence(), section.extent())));
        }
        if (!unreadObjects.isEmpty()) {
            pieces.addAll(subtractIndexes(findLastCompleteIndex(upperIndexes), findLastCompleteIndex(lowerIndexes)));
        }
        return pieces;
    }

    private static List<TailObject> readUntilCompleteIndex(ReplicaBucket bucket, Deque<ObjectSummary> unreadObjects)
            throws IOException {
        List<TailObject> indexes = new ArrayList<>();
        while (!unreadObjects.isEmpty() && indexes.stream().allMatch(index -> index.bases() != null)) {
            List<ObjectSummary> batch = Stream.generate(unreadObjects::removeFirst)
                    .limit(Math.min(READ_BATCH_SIZE, unreadObjects.size()))
                    .toList();
            ReplicaBucket.applyToAll(batch, bucket::readTailIndex).forEach(index -> index.ifPresent(indexes::add));
        }
        return indexes;
    }

    private static TailObject findLastCompleteIndex(List<TailObject> indexes) {
        return indexes.reversed().stream()
                .filter(index -> index.bases() == null)
                .findFirst()
                .orElseThrow();
    }

    private static List<Piece> subtractIndexes(TailObject later, TailObject earlier) {
        Map<PartitionId, Long> earlierEndOffsets = earlier.streamExtents().stream()
                .collect(Collectors.toMap(
                        TailExtent::partitionId, extent -> extent.end().endOffset(), Math::max));
        return later.streamExtents().stream()
                .map(extent -> new TailExtent(
                        extent.partitionId(),
                        Math.max(extent.startOffset(), earlierEndOffsets.getOrDefault(extent.partitionId(), 0L)),
                        extent.end()))
                .filter(extent -> extent.startOffset() < extent.end().endOffset())
                .map(extent -> new Piece(earlier.position().sequence() + 1, extent))
                .toList();
    }
}
