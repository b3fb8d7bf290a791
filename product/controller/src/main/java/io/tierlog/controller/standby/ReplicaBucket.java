package io.tierlog.controller.standby;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Futures;
import io.tierlog.controller.bucket.StoreReader;
import io.tierlog.controller.restore.RetryingStore;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.FooterSearch;
import io.tierlog.objectformat.ManifestPages;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectformat.ObjectReader;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectformat.TailSection;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStore.ObjectPage;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.runtime.system.ParallelCalls;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Blocking calls on a bucket in which objects may appear and vanish at any time. Each is repeated a few times. Thread-safe. */
public final class ReplicaBucket {
    private static final int MAX_CONCURRENT_CALLS = 64;

    private final ObjectStore store;
    private final BlockCodec codec = new BlockCodec(new UnpooledByteBufAllocator(false));
    private final Semaphore callPermits = new Semaphore(MAX_CONCURRENT_CALLS);
    private final SortedMap<String, String> damageByKey = new ConcurrentSkipListMap<>();

    public ReplicaBucket(ObjectStore store) {
        this.store = store;
    }

    /** Returns the objects that {@link #readIfIntact} has found damaged, with the reason. */
    public SortedMap<String, String> getDamageByKey() {
        return damageByKey;
    }

    public <T> T callStore(Function<ObjectStore, CompletableFuture<T>> call) throws IOException, InterruptedException {
        callPermits.acquire();
        try {
            return RetryingStore.retryCall(() -> call.apply(store));
        } finally {
            callPermits.release();
        }
    }

    /** Returns the result of {@code read}, or nothing if the object {@code key} is missing or damaged. */
    public <T> Optional<T> readIfIntact(String key, Function<ObjectReader, CompletableFuture<T>> read)
            throws IOException, InterruptedException {
        try {
            return callStore(_ -> read.apply(new StoreReader(store))
                    .thenApply(Optional::of)
                    .exceptionallyCompose(error -> ObjectStoreException.hasReason(
                                    Futures.unwrapCause(error), ObjectStoreException.Reason.NOT_FOUND)
                            ? CompletableFuture.completedFuture(Optional.empty())
                            : CompletableFuture.failedFuture(error)));
        } catch (CorruptDataException e) {
            damageByKey.put(key, String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }

    public Optional<SegmentFooter> readFooter(ObjectSummary object) throws IOException, InterruptedException {
        return readIfIntact(object.key(), reader -> FooterSearch.readFooter(reader, object.key(), object.sizeBytes()));
    }

    public Optional<TailObject> readTailIndex(ObjectSummary object) throws IOException, InterruptedException {
        return readIfIntact(object.key(), reader -> TailObject.readIndex(reader, object.key(), object.sizeBytes()));
    }

    public Optional<List<RemoteSegment>> readPage(UUID clusterId, PartitionId partitionId, PageReference page)
            throws IOException, InterruptedException {
        String key = ObjectKeys.formatPageKey(clusterId, partitionId, page);
        return readIfIntact(
                key,
                reader -> reader.readObject(
                        key, response -> ManifestPages.decodePage(partitionId, page, ByteBufUtil.getBytes(response))));
    }

    /** Returns the verified batches of {@code chunk}, or none if it is missing or damaged. */
    public List<RecordBatch> readBatches(SegmentFooter footer, Chunk chunk) throws IOException, InterruptedException {
        String key = footer.identity().formatKey();
        long position = chunk.block().position();
        return readIfIntact(
                        key,
                        reader -> reader.readRange(
                                key,
                                position,
                                chunk.block().storedBytes(),
                                response -> parseBatches(
                                        codec.decodeChunk(chunk, footer.dataEpoch(), response, position, key))))
                .orElse(List.of());
    }

    /** Returns the verified batches of {@code section}, or none if it is missing or damaged. */
    public List<RecordBatch> readBatches(TailSection section) throws IOException, InterruptedException {
        return readIfIntact(section.key(), reader -> section.readBlocks(reader, codec)).stream()
                .flatMap(List::stream)
                .flatMap(block -> parseBatches(block.content()).stream())
                .toList();
    }

    /** Returns the objects with {@code prefix} above {@code startAfterKey} that satisfy {@code filter}, in key order. */
    public List<ObjectSummary> listObjects(
            String prefix, @Nullable String startAfterKey, Predicate<ObjectSummary> filter)
            throws IOException, InterruptedException {
        List<ObjectSummary> objects = new ArrayList<>();
        ObjectPage page = null;
        do {
            String continuationToken = page == null ? null : page.continuationToken();
            page = callStore(_ -> store.listObjectsAfter(prefix, startAfterKey, continuationToken));
            page.objects().stream().filter(filter).forEach(objects::add);
        } while (page.continuationToken() != null);
        return objects;
    }

    /**
     * Returns by partition the segment objects whose names start with {@code namePrefix} and that satisfy {@code filter}.
     *
     * @param filter called on several threads
     */
    public Map<PartitionId, List<ObjectSummary>> listSegments(
            UUID clusterId, String namePrefix, Predicate<ObjectKeys.ParsedKey> filter)
            throws IOException, InterruptedException {
        Predicate<ObjectSummary> isSelected = object -> {
            ObjectKeys.ParsedKey key = ObjectKeys.parseKey(object.key());
            return key != null && key.upload().kind() != OpenUpload.Kind.MANIFEST_PAGE && filter.test(key);
        };
        return ParallelCalls.applyToAll(
                        ObjectKeys.listHashPrefixes(clusterId),
                        MAX_CONCURRENT_CALLS,
                        prefix -> listObjects(prefix + namePrefix, null, isSelected))
                .stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(object -> Objects.requireNonNull(ObjectKeys.parseKey(object.key()))
                        .partitionId()));
    }

    /** Returns the results in the order of {@code inputs}. */
    public static <T, R> List<R> applyToAll(Collection<T> inputs, ParallelCalls.IoCall<T, R> call) throws IOException {
        return ParallelCalls.applyToAll(inputs, MAX_CONCURRENT_CALLS, call);
    }

    /** Releases {@code content}. */
    private static List<RecordBatch> parseBatches(ByteBuf content) {
        List<RecordBatch> batches = new ArrayList<>();
        MemoryRecords.readableRecords(ByteBuffer.wrap(ByteBufUtil.getBytes(content)))
                .batches()
                .forEach(batches::add);
        content.release();
        return batches;
    }
}
