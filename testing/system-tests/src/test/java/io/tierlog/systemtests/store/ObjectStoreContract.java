package io.tierlog.systemtests.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Metrics;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStore.MultipartUpload;
import io.tierlog.objectstore.ObjectStore.ObjectPage;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import io.tierlog.objectstore.ObjectStore.UploadedPart;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** The behavior that every {@link ObjectStore} has. The tests share one bucket and use distinct keys. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ObjectStoreContract {
    ObjectStore store;

    /** Returns the result, or throws an exception whose cause is the failure. */
    <T> T awaitResult(CompletableFuture<T> future) {
        return future.join();
    }

    /** Checks that a store that has made no call signs and sends every range and every PUT but the first without the SDK. */
    static void checkDirectClient(ObjectStore newStore, Metrics metrics) {
        byte[] content = createContent(700_000);
        for (String key : List.of("range/object", "range/a b+c=d%e&f/\u00e4")) {
            newStore.putObject(key, ByteBuffer.wrap(content)).join();
            for (int position = 0; position < 3; position++) {
                ByteBuffer destination = ByteBuffer.allocateDirect(600_000);
                newStore.getRange(key, position, destination).join();
                assertThat(destination).isEqualTo(ByteBuffer.wrap(content, position, 600_000));
            }
            assertThat(newStore.putObjectIfAbsent(key, ByteBuffer.allocate(0)).join())
                    .isFalse();
            newStore.deleteObjects(List.of(key)).join();
            assertThat(newStore.putObjectIfAbsent(key, ByteBuffer.wrap(content)).join())
                    .isTrue();
            MultipartUpload upload = newStore.createMultipartUpload(key).join();
            UploadedPart part = newStore.uploadPart(upload, 1, ByteBuffer.wrap(content, 0, 5), _ -> 0)
                    .join();
            newStore.completeMultipartUpload(upload, List.of(part)).join();
            assertThat(newStore.getObject(key).join()).isEqualTo(Arrays.copyOf(content, 5));
            newStore.deleteObjects(List.of(key)).join();
        }
        assertThat(metrics.getValue("store_sdk_upload_requests_total")).isEqualTo(1);
        assertThat(metrics.getValue("store_sdk_range_requests_total")).isEqualTo(1);
    }

    @Test
    void readsObjectAndRangesWithoutMovingBufferPositions() {
        byte[] content = createContent(300_000);
        ByteBuffer source = ByteBuffer.allocateDirect(content.length + 7)
                .position(7)
                .put(content)
                .position(7);
        awaitResult(store.putObject("read/object", source));
        ByteBuffer destination = ByteBuffer.allocateDirect(200_010).position(10);
        awaitResult(store.getRange("read/object", 100_000, destination));

        assertThat(awaitResult(store.getObject("read/object"))).isEqualTo(content);
        assertThat(source.position()).isEqualTo(7);
        assertThat(destination.position()).isEqualTo(10);
        assertThat(destination).isEqualTo(ByteBuffer.wrap(content, 100_000, 200_000));
    }

    @Test
    void storesEmptyObjectAndKeyWithReservedCharacters() {
        String key = "names/a b+c=d&e%f";
        awaitResult(store.putObject(key, ByteBuffer.allocate(0)));
        assertThat(awaitResult(store.getObject(key))).isEmpty();
        assertThat(awaitResult(store.listObjects("names/", null)).objects()).containsExactly(new ObjectSummary(key, 0));
        assertThat(awaitResult(store.deleteObjects(List.of(key)))).isEmpty();
    }

    @Test
    void failsOnMissingKeyAndOnRangeBeyondObject() {
        awaitResult(store.putObject("short/object", ByteBuffer.allocate(100)));
        assertFailure(store.getObject("short/missing"), Reason.NOT_FOUND);
        assertFailure(store.getRange("short/missing", 0, ByteBuffer.allocate(1)), Reason.NOT_FOUND);
        assertFailure(store.getRange("short/object", 50, ByteBuffer.allocate(51)), Reason.OBJECT_TOO_SHORT);
        assertFailure(store.getRange("short/object", 100, ByteBuffer.allocate(1)), Reason.OBJECT_TOO_SHORT);
    }

    @Test
    void findsTheSizeOfAnObjectAndOfAnEmptyOne() {
        awaitResult(store.putObject("size/object", ByteBuffer.allocate(100)));
        awaitResult(store.putObject("size/empty", ByteBuffer.allocate(0)));

        assertThat(awaitResult(store.findObjectSize("size/object"))).hasValue(100);
        assertThat(awaitResult(store.findObjectSize("size/empty"))).hasValue(0);
        assertThat(awaitResult(store.findObjectSize("size/missing"))).isEmpty();
    }

    @Test
    void listsAfterAKeyThatNeedNotExist() {
        List.of("after/1", "after/3", "after/5")
                .forEach(key -> awaitResult(store.putObject(key, ByteBuffer.allocate(1))));

        for (String startAfterKey : List.of("after/1", "after/2")) {
            assertThat(awaitResult(store.listObjectsAfter("after/", startAfterKey, null))
                            .objects())
                    .extracting(ObjectSummary::key)
                    .containsExactly("after/3", "after/5");
        }
    }

    @Test
    void letsExactlyOneConditionalWriteWin() {
        List<Boolean> results = IntStream.range(0, 8)
                .mapToObj(
                        writer -> store.putObjectIfAbsent("claim/object", ByteBuffer.wrap(new byte[] {(byte) writer})))
                .toList()
                .stream()
                .map(this::awaitResult)
                .toList();
        assertThat(results).containsOnlyOnce(true);
        assertThat(awaitResult(store.getObject("claim/object"))).containsExactly(results.indexOf(true));
    }

    @Test
    void publishesMultipartUploadOnCompletionAndAcceptsRepeatedCompletion() {
        byte[] content = createContent(ObjectStore.MIN_PART_BYTES + 1000);
        MultipartUpload upload = awaitResult(store.createMultipartUpload("multipart/object"));
        UploadedPart second =
                awaitResult(store.uploadPart(upload, 2, ByteBuffer.wrap(content, ObjectStore.MIN_PART_BYTES, 1000)));
        UploadedPart first =
                awaitResult(store.uploadPart(upload, 1, ByteBuffer.wrap(content, 0, ObjectStore.MIN_PART_BYTES)));
        assertFailure(store.getObject("multipart/object"), Reason.NOT_FOUND);
        assertThat(awaitResult(store.listObjects("multipart/", null)).objects()).isEmpty();

        awaitResult(store.completeMultipartUpload(upload, List.of(first, second)));
        awaitResult(store.completeMultipartUpload(upload, List.of(first, second)));
        awaitResult(store.abortMultipartUpload(upload));
        assertThat(awaitResult(store.getObject("multipart/object"))).isEqualTo(content);
        assertThat(awaitResult(store.listMultipartUploads("multipart/object"))).isEmpty();
    }

    @Test
    void listsAndAbortsOnlyTheUploadsOfOneKey() {
        MultipartUpload upload = awaitResult(store.createMultipartUpload("abort/object"));
        MultipartUpload retry = awaitResult(store.createMultipartUpload("abort/object"));
        awaitResult(store.createMultipartUpload("abort/object-2"));
        UploadedPart part = awaitResult(store.uploadPart(upload, 1, ByteBuffer.allocate(10)));
        assertThat(awaitResult(store.listMultipartUploads("abort/object")))
                .extracting(MultipartUpload::key)
                .containsExactly("abort/object", "abort/object");
        assertThat(awaitResult(store.listAllMultipartUploads()))
                .extracting(MultipartUpload::key)
                .contains("abort/object", "abort/object-2");

        awaitResult(store.abortMultipartUpload(upload));
        awaitResult(store.abortMultipartUpload(upload));
        assertFailure(store.completeMultipartUpload(upload, List.of(part)), Reason.NOT_FOUND);
        awaitResult(store.abortMultipartUpload(
                awaitResult(store.listMultipartUploads("abort/object")).getFirst()));
        assertThat(awaitResult(store.listMultipartUploads("abort/object"))).isEmpty();
        assertFailure(store.uploadPart(retry, 1, ByteBuffer.allocate(10)), Reason.NOT_FOUND);
    }

    @Test
    void listsInPagesAndDeletesInBatches() {
        List<String> keys = IntStream.range(0, 1050)
                .mapToObj(index -> "pages/%d/%04d".formatted(index % 3, index))
                .sorted()
                .toList();
        for (int start = 0; start < keys.size(); start += 50) {
            keys.subList(start, start + 50).stream()
                    .map(key -> store.putObject(key, ByteBuffer.allocate(1)))
                    .toList()
                    .forEach(this::awaitResult);
        }
        assertThat(listKeys("pages/")).isEqualTo(keys);

        List<String> batch = new ArrayList<>(keys.subList(0, 999));
        batch.add("pages/missing");
        assertThat(awaitResult(store.deleteObjects(batch))).isEmpty();
        assertThat(listKeys("pages/")).isEqualTo(keys.subList(999, keys.size()));
    }

    private List<String> listKeys(String prefix) {
        List<String> keys = new ArrayList<>();
        String token = null;
        do {
            ObjectPage page = awaitResult(store.listObjects(prefix, token));
            assertThat(page.objects()).hasSizeLessThanOrEqualTo(1000);
            page.objects().forEach(object -> keys.add(object.key()));
            token = page.continuationToken();
        } while (token != null);
        return keys;
    }

    private void assertFailure(CompletableFuture<?> call, Reason expectedReason) {
        Throwable failure = awaitResult(
                call.handle((_, thrown) -> thrown instanceof CompletionException ? thrown.getCause() : thrown));
        assertThat(failure).isInstanceOf(ObjectStoreException.class);
        assertThat(((ObjectStoreException) failure).getReason())
                .as(failure.getMessage())
                .isEqualTo(expectedReason);
    }

    private static byte[] createContent(int byteCount) {
        byte[] content = new byte[byteCount];
        new Random(byteCount).nextBytes(content);
        return content;
    }
}
