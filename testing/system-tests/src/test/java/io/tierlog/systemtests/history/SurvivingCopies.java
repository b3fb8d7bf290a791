package io.tierlog.systemtests.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.PartitionId;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.TailExtent;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectformat.TailPosition;
import io.tierlog.objectformat.TailSection;
import io.tierlog.runtime.system.SystemEnvironment;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.SegmentReader;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.directory.DiskStorage;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.history.event.Event;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Reads what the bucket and the disks hold at one moment, without asking a node, and returns it as history events. */
final class SurvivingCopies {
    private final Map<PartitionId, Integer> partitionIndexes;
    private final long timeNanos;

    /** {@code partitionIndexes} has the recorder's partitions, with their indexes in the history. */
    SurvivingCopies(Map<PartitionId, Integer> partitionIndexes, long timeNanos) {
        this.partitionIndexes = partitionIndexes;
        this.timeNanos = timeNanos;
    }

    /** Returns the {@link Event.DiskLoss}, each {@link Event.StoredTail}, and one {@link Event.StoredObject} for each segment object. */
    List<Event> readBucket(TestCluster cluster) throws IOException {
        List<Event> events = new ArrayList<>(List.of(new Event.DiskLoss(timeNanos)));
        // Tail objects are read first, because one is deleted only after a segment has its records.
        Map<Long, List<TailObject>> objectsByStreamId = new TreeMap<>();
        for (var object : cluster.listObjects("tail/")) {
            TailKey key = TailKey.parseKey(object.key());
            if (object.sizeBytes() > 0 && key != null) {
                readTailObject(cluster.getObjectFile(object.key()), object.key())
                        .ifPresent(objectsByStreamId.computeIfAbsent(key.streamId(), _ -> new ArrayList<>())::add);
            }
        }
        objectsByStreamId.values().forEach(objects -> events.addAll(listStoredTails(objects)));
        for (var object : cluster.listObjects("data/")) {
            ObjectKeys.ParsedKey key = ObjectKeys.parseKey(object.key());
            if (key != null
                    && key.upload().kind() == OpenUpload.Kind.SEGMENT
                    && partitionIndexes.containsKey(key.partitionId())) {
                try {
                    byte[] content = Files.readAllBytes(cluster.getObjectFile(object.key()));
                    events.add(new Event.StoredObject(
                            partitionIndexes.get(key.partitionId()),
                            timeNanos,
                            key.upload().startOffset(),
                            decodeEndOffset(object.key(), content)));
                } catch (NoSuchFileException _) {
                    // Retention has deleted the object since the listing.
                }
            }
        }
        return events;
    }

    /** Returns one {@link Event.StoredRecords} for each batch. The recovery of the logs changes {@code diskCopy}. */
    List<Event> readDisk(Path diskCopy) throws Exception {
        List<Event> events = new ArrayList<>();
        AtomicReference<Throwable> fatalError = new AtomicReference<>();
        try (SystemEnvironment system = SystemEnvironment.create(fatalError::set)) {
            EventLoop loop = system.getEnvironment().threads().createEventLoop("inspection");
            StorageConfig config = StorageConfig.createDefault(
                    diskCopy.toAbsolutePath(),
                    Duration.ofDays(7),
                    ProcessBudget.divideLimits(1L << 30, 1L << 30, 4096, 1));
            for (LocalLog log : DiskStorage.open(system.getEnvironment(), config, List.of(loop))
                    .getLogStore(0)
                    .getLogs()) {
                Integer partitionIndex = partitionIndexes.get(log.getPartitionId());
                for (LocalSegment segment : partitionIndex == null ? List.<LocalSegment>of() : log.getSegments()) {
                    SegmentReader reader = CompletableFuture.supplyAsync(
                                    () -> log.openSegment(segment, segment.getEndOffset()), loop)
                            .thenCompose(Function.identity())
                            .get();
                    events.addAll(readRecords(partitionIndex, reader, segment.getStartOffset()));
                }
            }
        }
        if (fatalError.get() != null) {
            throw new IOException("Cannot read the logs in " + diskCopy, fatalError.get());
        }
        return events;
    }

    private static Optional<TailObject> readTailObject(Path file, String key) throws IOException {
        try {
            byte[] content = Files.readAllBytes(file);
            return Optional.of(TailObject.decodeIndex(Unpooled.wrappedBuffer(content), key, content.length));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    /** Above a PUT that never arrived, one stream has only the sections that continue an earlier section of their partition. */
    private List<Event.StoredTail> listStoredTails(List<TailObject> objects) {
        long completeSequence = TailPosition.findCompleteSequence(
                0, objects.stream().map(TailObject::position).toList());
        Map<Integer, Long> endOffsets = new HashMap<>();
        List<Event.StoredTail> tails = new ArrayList<>();
        for (TailObject object : objects) {
            for (TailSection section : object.sections()) {
                TailExtent extent = section.extent();
                Integer partitionIndex = partitionIndexes.get(extent.partitionId());
                if (partitionIndex != null
                        && (object.position().sequence() < completeSequence
                                || extent.startOffset() <= endOffsets.getOrDefault(partitionIndex, -1L))) {
                    long endOffset = extent.end().endOffset();
                    endOffsets.merge(partitionIndex, endOffset, Math::max);
                    tails.add(new Event.StoredTail(partitionIndex, timeNanos, extent.startOffset(), endOffset));
                }
            }
        }
        return tails;
    }

    private List<Event> readRecords(int partitionIndex, SegmentReader reader, long startOffset) throws IOException {
        List<Event> events = new ArrayList<>();
        long offset = startOffset;
        while (offset < reader.getEndOffset()) {
            ByteBuf batches = reader.readBatches(offset, reader.getEndOffset(), 1 << 20);
            for (RecordBatch batch :
                    MemoryRecords.readableRecords(batches.nioBuffer()).batches()) {
                IntArrayList recordIds = new IntArrayList();
                batch.forEach(logRecord -> recordIds.add(logRecord.key().getInt()));
                events.add(
                        new Event.StoredRecords(partitionIndex, timeNanos, batch.baseOffset(), recordIds.toIntArray()));
                offset = batch.nextOffset();
            }
            batches.release();
        }
        return events;
    }

    private static long decodeEndOffset(String key, byte[] object) throws IOException {
        int footerBytes = ByteBuffer.wrap(object).getInt(object.length - SegmentFooter.TRAILER_BYTES);
        return SegmentFooter.decodeFooter(Arrays.copyOfRange(object, object.length - footerBytes, object.length), key)
                .createEntry(0)
                .endOffset();
    }
}
