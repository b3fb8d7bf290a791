package io.tierlog.objectstore;

import io.tierlog.common.io.Futures;
import io.tierlog.objectstore.ObjectStore.MultipartUpload;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Exercises every operation that a node needs on a few small objects, and names what the bucket refuses or lacks. */
public final class BucketCheck {
    /** The prefix of the probe objects. They remain only if its process was killed during the check. */
    public static final String KEY_PREFIX = "bucket-check/";

    /** What an operator can do about a store without conditional writes. */
    public static final String CONDITIONAL_WRITE_ADVICE =
            "On Google Cloud Storage, set store.api=gcs on every node. Otherwise use a store that enforces it, or set default.remote.ack.enable=false on the controllers, with which the loss of every disk loses acknowledged records.";

    private static final int MAX_ABORT_ATTEMPTS = 10;
    private static final int MAX_READ_ATTEMPTS = 6;

    /** A store that lists in a random order passes the check once in 120 times. */
    private static final int LISTED_KEY_COUNT = 5;

    private static final String MULTIPART_FEATURE = "multipart upload";
    private static final String OTHER_STORE_ADVICE =
            "Check the store.* settings, or use a general purpose bucket of a store that docs/installation.md lists";
    private static final byte[] CONTENT = "Tierlog bucket check".getBytes(StandardCharsets.US_ASCII);

    /** How a problem affects a cluster. */
    public enum Severity {
        /** Tierlog cannot run on this store, so the node stops. */
        UNSUPPORTED,
        /** Uploads, reads or deletions cannot work until the operator acts. */
        ERROR,
        /** The store is unavailable for now, or lacks a feature that normal operation does not need. */
        WARNING
    }

    /** One failed check. */
    public record Problem(Severity severity, String message) {}

    private final ObjectStore store;
    private final String key;

    /** Some stores allow only one write of a key in a second, so the multipart upload has its own. */
    private final String multipartKey;

    /** In key order. */
    private final List<String> listedKeys;

    private final boolean requiresConditionalWrites;
    private final List<Problem> problems = new ArrayList<>();

    private BucketCheck(ObjectStore store, String key, boolean requiresConditionalWrites) {
        this.store = store;
        this.key = key;
        this.multipartKey = key + ".multipart";
        this.listedKeys = IntStream.range(0, LISTED_KEY_COUNT)
                .mapToObj(index -> key + ".listed-" + index)
                .toList();
        this.requiresConditionalWrites = requiresConditionalWrites;
    }

    /** As {@link #findProblems(ObjectStore, String, boolean)}, for a cluster with the default settings. */
    public static List<Problem> findProblems(ObjectStore store, String probeName) {
        return findProblems(store, probeName, true);
    }

    /**
     * Blocks until the check ends. Concurrent checks of one bucket need distinct values of {@code probeName}.
     *
     * @param requiresConditionalWrites whether {@code default.remote.ack.enable} is known to be true
     */
    public static List<Problem> findProblems(ObjectStore store, String probeName, boolean requiresConditionalWrites) {
        BucketCheck check = new BucketCheck(store, KEY_PREFIX + probeName, requiresConditionalWrites);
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
        runStep("conditional PUT", "s3:PutObject", this::checkConditionalWrite);
        if (runStep("PUT", "s3:PutObject", this::writeListedKeys)) {
            runStep("ListObjectsV2", "s3:ListBucket", this::checkListing);
        }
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
        return store.listMultipartUploads(multipartKey)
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
        if (store.putObjectIfAbsent(key, ByteBuffer.wrap(CONTENT))
                .exceptionallyCompose(
                        error -> ObjectStoreException.hasReason(Futures.unwrapCause(error), Reason.UNSUPPORTED)
                                ? CompletableFuture.completedFuture(true)
                                : CompletableFuture.failedFuture(error))
                .join()) {
            problems.add(new Problem(
                    requiresConditionalWrites ? Severity.UNSUPPORTED : Severity.WARNING,
                    "The store does not enforce If-None-Match on PUT, so topics with remote.ack.enable=true, the default, accept no writes with acks=all, and a restore does not work. "
                            + CONDITIONAL_WRITE_ADVICE));
        }
    }

    private void writeListedKeys() {
        CompletableFuture.allOf(listedKeys.stream()
                        .map(listedKey -> store.putObject(listedKey, ByteBuffer.allocate(0)))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    private void checkListing() {
        List<String> keys = ObjectListings.listObjects(store, key + ".listed-", _ -> true).join().stream()
                .map(ObjectStore.ObjectSummary::key)
                .toList();
        if (!keys.stream().sorted().toList().equals(listedKeys)) {
            problems.add(new Problem(
                    Severity.ERROR, "The store lists the keys %s, but has confirmed %s".formatted(keys, listedKeys)));
        } else if (!keys.equals(listedKeys)) {
            problems.add(new Problem(
                    Severity.UNSUPPORTED,
                    "The store does not list in key order: %s. %s".formatted(keys, OTHER_STORE_ADVICE)));
        }
    }

    /** Returns whether the store accepts parts. */
    private boolean checkMultipartAbort() {
        MultipartUpload upload = store.createMultipartUpload(multipartKey).join();
        boolean partAccepted = runStep(
                MULTIPART_FEATURE,
                "s3:PutObject",
                () -> store.uploadPart(upload, 1, ByteBuffer.wrap(CONTENT)).join());

        runStep(
                MULTIPART_FEATURE,
                "s3:ListBucketMultipartUploads",
                () -> store.listMultipartUploads(multipartKey).join());
        runStep(
                MULTIPART_FEATURE,
                "s3:AbortMultipartUpload",
                () -> store.abortMultipartUpload(upload).join());
        return partAccepted;
    }

    private void checkMultipartCompletion(boolean readable) {
        ByteBuffer content = ByteBuffer.wrap(CONTENT, 1, CONTENT.length - 1);
        MultipartUpload upload = store.createMultipartUpload(multipartKey).join();
        store.completeMultipartUpload(
                        upload, List.of(store.uploadPart(upload, 1, content).join()))
                .join();
        if (readable
                && !returnsContent(
                        () -> ByteBuffer.wrap(store.getObject(multipartKey).join()), content)) {
            problems.add(new Problem(
                    Severity.ERROR,
                    "The completed multipart upload of key=" + multipartKey + " has other bytes than were written"));
        }
    }

    private void checkDeletion() {
        List<String> remainingKeys = store.deleteObjects(
                        Stream.concat(Stream.of(key, multipartKey), listedKeys.stream())
                                .toList())
                .join();
        if (!remainingKeys.isEmpty()) {
            problems.add(new Problem(
                    Severity.ERROR,
                    "The store did not delete key=" + remainingKeys.getFirst()
                            + "; check the permission s3:DeleteObject"));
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
            case UNSUPPORTED ->
                new Problem(
                        Severity.UNSUPPORTED,
                        "The store lacks the required feature '%s': %s. %s"
                                .formatted(feature, detail, OTHER_STORE_ADVICE));
            case THROTTLED, TIMED_OUT, NOT_SENT, UNAVAILABLE ->
                new Problem(
                        Severity.WARNING,
                        "The store is unavailable, or lacks the required feature '%s': %s".formatted(feature, detail));
        };
    }
}
