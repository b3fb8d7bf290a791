package io.tierlog.simulatedio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStore.MultipartUpload;
import io.tierlog.objectstore.ObjectStore.ObjectPage;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import io.tierlog.objectstore.ObjectStore.UploadedPart;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import io.tierlog.simulatedio.StoreCall.Operation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedObjectStoreTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedObjectStore store = simulation.getObjectStore();
    private final SimulatedBucket bucket = store.getBucket();
    private final SimulatedNode node = simulation.createNode("node");
    private ObjectStore client;

    @BeforeEach
    void createClient() {
        node.start();
        client = store.createClient(node);
    }

    @Test
    void readsRangeWithoutMovingBufferPosition() {
        assertThat(simulation.await(client.putObjectIfAbsent("key", wrapBytes(1, 2, 3))))
                .isTrue();
        assertThat(simulation.await(client.putObjectIfAbsent("key", wrapBytes(4))))
                .isFalse();
        ByteBuffer destination = ByteBuffer.allocate(3).position(1);
        simulation.await(client.getRange("key", 1, destination));
        assertThat(destination.array()).containsExactly(0, 2, 3);
        assertThat(destination.position()).isEqualTo(1);
        assertThat(awaitReason(client.getRange("key", 2, destination))).isEqualTo(Reason.OBJECT_TOO_SHORT);
        assertThat(awaitReason(client.getObject("missing"))).isEqualTo(Reason.NOT_FOUND);
    }

    @Test
    void completesMultipartUploadIdempotentlyAndChecksPartSize() {
        MultipartUpload upload = simulation.await(client.createMultipartUpload("key"));
        List<UploadedPart> parts = List.of(
                simulation.await(client.uploadPart(upload, 1, wrapBytes(1, 2))),
                simulation.await(client.uploadPart(upload, 2, wrapBytes(3))));
        assertThat(simulation.awaitFailure(client.completeMultipartUpload(upload, parts)))
                .hasMessageContaining("EntityTooSmall");
        assertThat(simulation.await(client.listMultipartUploads("key"))).containsExactly(upload);
        bucket.setMinimumPartBytes(2);
        store.failNextCall(Operation.COMPLETE_MULTIPART, StoreFault.LOSE_RESPONSE);
        assertThat(awaitReason(client.completeMultipartUpload(upload, parts))).isEqualTo(Reason.UNAVAILABLE);
        assertThat(bucket.findObject("key")).containsExactly(1, 2, 3);
        simulation.await(client.completeMultipartUpload(upload, parts));
        assertThat(bucket.getOpenUploads()).isEmpty();
    }

    @Test
    void appliesTimedOutPutLaterEvenAfterCrash() {
        store.failNextCall(Operation.PUT, StoreFault.APPLY_LATE);
        assertThat(awaitReason(client.putObject("key", wrapBytes(1)))).isEqualTo(Reason.TIMED_OUT);
        assertThat(bucket.getKeys()).isEmpty();
        CompletableFuture<Void> interrupted = client.putObject("other", wrapBytes(2));
        node.crash();
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(bucket.getKeys()).containsExactly("key", "other");
        assertThat(interrupted).isNotDone();
    }

    @Test
    void damagesResponsesButNotStoredObject() {
        bucket.putObject("key", new byte[100]);
        store.failNextCall(Operation.GET, StoreFault.CORRUPT_RESPONSE);
        store.failNextCall(Operation.GET, StoreFault.TRUNCATE_RESPONSE);
        assertThat(simulation.await(client.getObject("key"))).containsOnlyOnce(-1);
        assertThat(awaitReason(client.getRange("key", 0, ByteBuffer.allocate(100))))
                .isEqualTo(Reason.UNAVAILABLE);
        assertThat(simulation.await(client.getObject("key"))).containsOnly(0);
    }

    @Test
    void pagesListingsAndReportsUndeletedKeys() {
        List.of("a", "p/1", "p/2", "p/3", "q").forEach(key -> bucket.putObject(key, new byte[1]));
        bucket.setPageSize(2);
        ObjectPage first = simulation.await(client.listObjects("p/", null));
        assertThat(first.objects()).extracting(ObjectSummary::key).containsExactly("p/1", "p/2");
        assertThat(simulation.await(client.listObjects("p/", first.continuationToken())))
                .isEqualTo(new ObjectPage(List.of(new ObjectSummary("p/3", 1)), null));
        store.setUndeletableKeys("q"::equals);
        assertThat(simulation.await(client.deleteObjects(List.of("a", "q", "missing"))))
                .containsExactly("q");
        assertThat(bucket.getKeys()).containsExactly("p/1", "p/2", "p/3", "q");
    }

    @Test
    void throttlesHoldsAndLimitsCalls() {
        store.setFaultProbability(StoreFault.THROTTLED, 1);
        assertThat(awaitReason(client.putObject("key", wrapBytes(1)))).isEqualTo(Reason.THROTTLED);
        store.clearFaults();
        store.setUploadBytesPerSecond(100);
        store.holdCalls(call -> call.nodeName().equals("node"));
        client.putObject("first", ByteBuffer.allocate(100));
        CompletableFuture<Void> second = client.putObject("second", ByteBuffer.allocate(100));
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(bucket.getKeys()).isEmpty();
        long startNanos = simulation.getNowNanos();
        store.releaseCalls();
        simulation.await(second);
        assertThat(simulation.getNowNanos() - startNanos).isBetween(2_000_000_000L, 2_020_000_000L);
    }

    @Test
    void detectsBufferReuseDuringUpload() {
        ByteBuffer content = wrapBytes(1);
        CompletableFuture<Void> result = client.putObject("key", content);
        content.put(0, (byte) 2);
        assertThatThrownBy(() -> simulation.await(result)).hasMessageContaining("modified before its upload completed");
    }

    private Reason awaitReason(CompletableFuture<?> result) {
        return ((ObjectStoreException) simulation.awaitFailure(result)).getReason();
    }

    private static ByteBuffer wrapBytes(int... values) {
        ByteBuffer buffer = ByteBuffer.allocate(values.length);
        Arrays.stream(values).forEach(value -> buffer.put((byte) value));
        return buffer.flip();
    }
}
