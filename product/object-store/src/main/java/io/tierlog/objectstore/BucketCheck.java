package io.tierlog.objectstore;

import io.tierlog.objectstore.ObjectStore.MultipartUpload;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Exercises every operation that a node needs on one small object, and names what the bucket refuses or lacks. */
public final class BucketCheck {
    /** The prefix of the probe objects. One remains only if its process was killed during the check. */
    public static final String KEY_PREFIX = "bucket-check/";

    private static final int MAX_ABORT_ATTEMPTS = 10;
    private static final int MAX_READ_ATTEMPTS = 6;
    private static final String MULTIPART_FEATURE = "multipart upload";
    private static final byte[] CONTENT = "Tierlog bucket check".getBytes(StandardCharsets.US_ASCII);

    /** How a problem affects a cluster. */
    public enum Severity {
        /** Uploads, reads or deletions cannot work until the operator acts. */
        ERROR,
        /** The store is unavailable for now, or lacks a feature that normal operation does not need. */
        WARNING
    }

    /** One failed check. */
    public record Problem(Severity severity, String message) {}

    private final ObjectStore store;
    private final String key;
    private final List<Problem> problems = new ArrayList<>();

    private BucketCheck(ObjectStore store, String key) {
        this.store = store;
        this.key = key;
    }

    /** Blocks until the check ends. Concurrent checks of one bucket need distinct values of {@code probeName}. */
    public static List<Problem> findProblems(ObjectStore store, String probeName) {
        BucketCheck check = new BucketCheck(store, KEY_PREFIX + probeName);
        check.runSteps();
        return List.copyOf(check.problems);
    }

    private void runSteps() {
        if (!runStep(
                "PUT",
                "s3:PutObject",
                () -> store.putObject(key, ByteBuffer.wrap(CONTENT)).join())) {
            return;
        }
        boolean readable = runStep("ranged GET", "s3:GetObject", this::checkRangedRead);
        runStep("PUT with If-None-Match", "s3:PutObject", this::checkConditionalWrite);
        runStep(
                "ListObjectsV2",
                "s3:ListBucket",
                () -> store.listObjects(key, null).join());
        runStep(MULTIPART_FEATURE, "s3:PutObject", () -> {
            if (checkMultipartAbort()) {
                checkMultipartCompletion(readable);
            }
        });
        abortRemainingUploads(MAX_ABORT_ATTEMPTS).join();
        runStep("DeleteObjects", "s3:DeleteObject", this::checkDeletion);
    }

    /** A failed step or a killed process leaves its upload, and after a lost response only a listing shows the id. */
    private CompletableFuture<Void> abortRemainingUploads(int attemptCount) {
        if (attemptCount == 0) {
            return CompletableFuture.completedFuture(null);
        }
        return store.listMultipartUploads(key)
                .thenCompose(uploads -> CompletableFuture.allOf(
                        uploads.stream().map(store::abortMultipartUpload).toArray(CompletableFuture<?>[]::new)))
                .exceptionallyCompose(_ -> abortRemainingUploads(attemptCount - 1));
    }

    private void checkRangedRead() {
        ByteBuffer expected = ByteBuffer.wrap(CONTENT, 1, CONTENT.length - 2);
        Supplier<ByteBuffer> read = () -> {
            ByteBuffer range = ByteBuffer.allocate(expected.remaining());
            store.getRange(key, 1, range).join();
            return range;
        };
        if (!returnsContent(read, expected)) {
            problems.add(new Problem(
                    Severity.ERROR, "A ranged GET of key=" + key + " returned other bytes than were written"));
        }
    }

    /** Nodes verify and repeat their reads, so a single corrupted response is no problem of the bucket. */
    private static boolean returnsContent(Supplier<ByteBuffer> read, ByteBuffer expected) {
        return Stream.generate(read).limit(MAX_READ_ATTEMPTS).anyMatch(expected::equals);
    }

    private void checkConditionalWrite() {
        if (store.putObjectIfAbsent(key, ByteBuffer.wrap(CONTENT)).join()) {
            problems.add(
                    new Problem(
                            Severity.WARNING,
                            "The store ignores If-None-Match on PUT, so topics with remote.ack.enable=true, the default, accept no writes with acks=all. Use a store that enforces it, or set default.remote.ack.enable=false on the controllers, with which acknowledged records can be lost. A restore needs it too, and without it a broker that is cut off from the controllers can leave tail objects that are never deleted"));
        }
    }

    /** Returns whether the store accepts parts. */
    private boolean checkMultipartAbort() {
        MultipartUpload upload = store.createMultipartUpload(key).join();
        boolean partAccepted = runStep(
                MULTIPART_FEATURE,
                "s3:PutObject",
                () -> store.uploadPart(upload, 1, ByteBuffer.wrap(CONTENT)).join());

        runStep(
                MULTIPART_FEATURE,
                "s3:ListBucketMultipartUploads",
                () -> store.listMultipartUploads(key).join());
        runStep(
                MULTIPART_FEATURE,
                "s3:AbortMultipartUpload",
                () -> store.abortMultipartUpload(upload).join());
        return partAccepted;
    }

    /** The key already exists, so only other contents prove that the completion took effect. */
    private void checkMultipartCompletion(boolean readable) {
        ByteBuffer content = ByteBuffer.wrap(CONTENT, 1, CONTENT.length - 1);
        MultipartUpload upload = store.createMultipartUpload(key).join();
        store.completeMultipartUpload(
                        upload, List.of(store.uploadPart(upload, 1, content).join()))
                .join();
        if (readable
                && !returnsContent(() -> ByteBuffer.wrap(store.getObject(key).join()), content)) {
            problems.add(new Problem(
                    Severity.ERROR,
                    "The completed multipart upload of key=" + key + " has other bytes than were written"));
        }
    }

    private void checkDeletion() {
        if (!store.deleteObjects(List.of(key)).join().isEmpty()) {
            problems.add(new Problem(
                    Severity.ERROR, "The store did not delete key=" + key + "; check the permission s3:DeleteObject"));
        }
    }

    /** Returns whether {@code step} succeeded. */
    private boolean runStep(String feature, String permission, Runnable step) {
        try {
            step.run();
            return true;
        } catch (CompletionException failure) {
            if (!(failure.getCause() instanceof ObjectStoreException cause)) {
                throw failure;
            }
            problems.add(describeFailure(feature, permission, cause.getReason(), String.valueOf(cause.getMessage())));
            return false;
        }
    }

    private static Problem describeFailure(String feature, String permission, Reason reason, String detail) {
        return switch (reason) {
            case ACCESS_DENIED ->
                new Problem(
                        Severity.ERROR,
                        "The credentials are invalid or lack the permission " + permission + ": " + detail);
            case CLOCK_SKEWED ->
                new Problem(
                        Severity.ERROR,
                        "This machine's clock differs too much from the store's; synchronize both: " + detail);
            case BUCKET_NOT_FOUND -> new Problem(Severity.ERROR, "The bucket does not exist: " + detail);
            case NOT_FOUND, OBJECT_TOO_SHORT ->
                new Problem(Severity.ERROR, "The bucket lost the probe object: " + detail);
            case THROTTLED, TIMED_OUT, NOT_SENT, UNAVAILABLE ->
                new Problem(
                        Severity.WARNING,
                        "The store is unavailable, or lacks the required feature '%s': %s".formatted(feature, detail));
        };
    }
}
