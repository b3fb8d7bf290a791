package io.tierlog.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierlog.broker.write.AppendCallback;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TopicLink;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.IncrementId;
import io.tierlog.objectformat.MetadataIncrement;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailObject;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Mutates, behind valid checksums, what a simulated cluster with a link writes in the formats that no stored data set has yet. */
class BucketObjectFuzzTest {
    private static final int ENVELOPE_HEADER_BYTES = 3 * Integer.BYTES;
    private static final String LINK_NAME = "move";

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final List<ControllerRequest<?>> linkRequests = new ArrayList<>();
    private final List<MetadataImage> linkImages = new ArrayList<>();

    private record StoredObject(String key, byte[] content) {}

    private interface MetadataDecoder {
        Object decodeValue() throws IOException;
    }

    @BeforeEach
    void startCluster() {
        cluster.startAllNodes();
        cluster.waitUntilHealthy();
    }

    @Test
    void decodesOrRefusesMutatedIncrements() throws IOException {
        cluster.getSimulation().await(cluster.sendToController(new ControllerRequest.ConfirmSnapshot()));
        MetadataImage firstImage = cluster.getImage();
        runLink();
        List<StoredObject> objects = listObjects("metadata/log/.*/increment_.*_0");
        Map<String, MetadataImage> baseImages = new TreeMap<>();
        MetadataImage image = firstImage;
        for (StoredObject object : objects) {
            baseImages.put(object.key(), image);
            image = MetadataIncrement.decodeObject(object.content(), object.key())
                    .applyEntries(image);
        }
        assertThat(image.getTopic("orders").link()).isNotNull();

        FuzzRunner.runDecoders(Map.of(
                "increment",
                        random -> {
                            StoredObject object = chooseElement(objects, random);
                            byte[] payload = Arrays.copyOfRange(
                                    object.content(), ENVELOPE_HEADER_BYTES, object.content().length - Integer.BYTES);
                            byte[] mutated = Mutations.replacePayload(
                                    object.content(), Mutations.mutateBlob(payload, 0, random));
                            decodeMetadata(() -> MetadataIncrement.decodeObject(mutated, object.key())
                                    .applyEntries(baseImages.get(object.key())));
                        },
                "pointer",
                        random -> {
                            IncrementId id = IncrementId.parseKey(
                                    chooseElement(objects, random).key());
                            if (IncrementId.parseKey(IncrementId.decodePointer(
                                            id.clusterId(), Mutations.mutateBlob(id.encodePointer(), 0, random)))
                                    == null) {
                                throw new IOException("The pointer names no increment");
                            }
                        }));
    }

    @Test
    void decodesOrRefusesMutatedLinkRecords() {
        runLink();
        List<byte[]> requests = linkRequests.stream()
                .map(request ->
                        MetadataCodec.encodeValue(request, cluster.getImage().featureLevel()))
                .toList();
        List<byte[]> snapshots =
                linkImages.stream().map(MetadataCodec::encodeSnapshot).toList();

        FuzzRunner.runDecoders(Map.of(
                "request",
                        random -> decodeMetadata(() -> MetadataCodec.decodeRequest(
                                Mutations.mutateBlob(chooseElement(requests, random), 0, random))),
                "snapshot",
                        random -> decodeMetadata(() -> MetadataCodec.decodeSnapshot(
                                Mutations.mutateBlob(chooseElement(snapshots, random), 0, random)))));
    }

    @Test
    void decodesOrRefusesMutatedTailIndexes() throws IOException {
        List<PartitionId> partitionIds = cluster.createTopic("events", 30, Map.of("remote.ack.enable", "true"));
        for (int index = 0; index < 2 * partitionIds.size(); index++) {
            PartitionId partitionId = partitionIds.get(Math.min(index, partitionIds.size() - 1));
            cluster.awaitLeaderCall(partitionId, service -> {
                CompletableFuture<Long> result = new CompletableFuture<>();
                MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, new byte[10]));
                service.appendBatch(
                        partitionId,
                        -1,
                        Unpooled.copiedBuffer(batch.buffer()),
                        true,
                        2_000,
                        AppendCallback.completeFuture(result));
                return result;
            });
        }
        List<StoredObject> objects = listObjects("tail/.*");
        StoredObject lastObject = objects.stream()
                .max(Comparator.comparingLong(
                        object -> TailKey.parseKey(object.key()).sequence()))
                .orElseThrow();
        assertThat(decodeIndex(lastObject.key(), lastObject.content()).bases()).isNotNull();

        FuzzRunner.runDecoders(Map.of("tail index", random -> {
            StoredObject object = chooseElement(objects, random);
            byte[] mutated = Mutations.mutateBlob(object.content(), 0, random);
            TailObject index =
                    TailObject.decodeIndex(Unpooled.wrappedBuffer(mutated), object.key(), object.content().length);
            assertThat(index.addBaseExtents(
                                    decodeIndex(object.key(), object.content()).streamExtents())
                            .streamExtents())
                    .containsAll(index.streamExtents());
        }));
    }

    private void runLink() {
        Link.Source source = new Link.Source("source", "kafka:9092", new TreeMap<>(Map.of("security.protocol", "SSL")));
        sendLinkRequest(
                new ControllerRequest.CreateLink(new Link(LINK_NAME, source, ".*", 1000, true, List.of()), false));
        for (String name : List.of("orders", "stopped")) {
            sendLinkRequest(new ControllerRequest.ImportTopic(
                    LINK_NAME,
                    source.clusterId(),
                    name,
                    new UUID(1, 1),
                    List.of(0L, 7L),
                    new TreeMap<>(Map.of("retention.ms", "7200000"))));
        }
        sendLinkRequest(new ControllerRequest.StopImport(
                new PartitionId(cluster.getImage().getTopic("stopped").topicId(), 1), "truncated"));
        UUID topicId = cluster.getImage().getTopic("orders").topicId();
        sendLinkRequest(new ControllerRequest.PromoteTopics(
                LINK_NAME, List.of(new ControllerRequest.TopicEnd(topicId, List.of(0L, 7L)))));
        sendLinkRequest(new ControllerRequest.ReverseTopics(LINK_NAME, List.of(topicId), TopicLink.State.REVERSING, 5));
    }

    private void sendLinkRequest(ControllerRequest<?> request) {
        cluster.getSimulation().await(cluster.sendToController(request));
        cluster.getSimulation().runFor(Duration.ofMillis(500));
        linkRequests.add(request);
        linkImages.add(cluster.getImage());
    }

    private List<StoredObject> listObjects(String keyPattern) {
        var bucket = cluster.getSimulation().getObjectStore().getBucket();
        return bucket.getKeys().stream()
                .filter(key -> key.matches(keyPattern))
                .map(key -> new StoredObject(key, bucket.findObject(key)))
                .filter(object -> object.content().length > 0)
                .toList();
    }

    private static TailObject decodeIndex(String key, byte[] content) throws IOException {
        return TailObject.decodeIndex(Unpooled.wrappedBuffer(content), key, content.length);
    }

    private static void decodeMetadata(MetadataDecoder decoder) throws IOException {
        try {
            assertThat(decoder.decodeValue()).isNotNull();
        } catch (IllegalArgumentException refusal) {
            throw new IOException(refusal);
        }
    }

    private static <T> T chooseElement(List<T> elements, RandomGenerator random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
