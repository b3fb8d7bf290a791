package io.tierlog.simulatedio;

import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import io.tierlog.simulatedio.StoreCall.Operation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One client of the {@link SimulatedObjectStore}. A call has two events: its effect on the bucket, then its response. */
final class SimulatedStoreClient implements ObjectStore {
    private static final int MAX_DELETE_KEYS = 1000;

    /** The effect of a call on the bucket. It returns the step that produces the result in the client. */
    private interface Request<T> {
        Response<T> applyRequest(StoreFault fault) throws ObjectStoreException;
    }

    private interface Response<T> {
        void completeCall(CompletableFuture<T> result);
    }

    private final SimulatedObjectStore store;
    private final SimulatedBucket bucket;
    private final Simulation simulation;
    private final @Nullable SimulatedThread thread;
    private boolean isClosed;

    SimulatedStoreClient(SimulatedObjectStore store, @Nullable SimulatedThread thread) {
        this.store = store;
        this.bucket = store.getBucket();
        this.simulation = store.simulation;
        this.thread = thread;
    }

    @Override
    public CompletableFuture<Void> putObject(String key, ByteBuffer content) {
        byte[] bytes = copyBytes(content);
        ByteBuffer original = content.slice();
        return startCall(Operation.PUT, key, bytes.length, _ -> {
            bucket.putObject(key, bytes.clone());
            return result -> {
                checkUnmodified(key, original, bytes);
                result.complete(null);
            };
        });
    }

    @Override
    public CompletableFuture<Boolean> putObjectIfAbsent(String key, ByteBuffer content) {
        byte[] bytes = copyBytes(content);
        return startCall(Operation.PUT, key, bytes.length, _ -> createResponse(bucket.putObjectIfAbsent(key, bytes)));
    }

    @Override
    public CompletableFuture<MultipartUpload> createMultipartUpload(String key) {
        return startCall(Operation.CREATE_MULTIPART, key, 0, _ -> createResponse(bucket.createUpload(key)));
    }

    @Override
    public CompletableFuture<UploadedPart> uploadPart(MultipartUpload upload, int partNumber, ByteBuffer content) {
        byte[] bytes = copyBytes(content);
        ByteBuffer original = content.slice();
        return startCall(Operation.UPLOAD_PART, upload.key(), bytes.length, _ -> {
            UploadedPart part = bucket.storePart(upload, partNumber, bytes);
            return result -> {
                checkUnmodified(upload.key(), original, bytes);
                result.complete(part);
            };
        });
    }

    @Override
    public CompletableFuture<Void> completeMultipartUpload(MultipartUpload upload, List<UploadedPart> parts) {
        List<UploadedPart> copiedParts = List.copyOf(parts);
        return startCall(Operation.COMPLETE_MULTIPART, upload.key(), 0, _ -> {
            bucket.completeUpload(upload, copiedParts);
            return result -> result.complete(null);
        });
    }

    @Override
    public CompletableFuture<Void> abortMultipartUpload(MultipartUpload upload) {
        return startCall(Operation.ABORT_MULTIPART, upload.key(), 0, _ -> {
            bucket.abortUpload(upload);
            return result -> result.complete(null);
        });
    }

    @Override
    public CompletableFuture<List<MultipartUpload>> listMultipartUploads(String key) {
        return startCall(
                Operation.LIST_MULTIPART,
                key,
                0,
                _ -> createResponse(bucket.getOpenUploads().stream()
                        .filter(upload -> upload.key().equals(key))
                        .toList()));
    }

    @Override
    public CompletableFuture<List<MultipartUpload>> listAllMultipartUploads() {
        return startCall(Operation.LIST_MULTIPART, "", 0, _ -> createResponse(List.copyOf(bucket.getOpenUploads())));
    }

    @Override
    public CompletableFuture<byte[]> getObject(String key) {
        return startCall(Operation.GET, key, 0, fault -> {
            byte[] content = bucket.getObject(key);
            byte[] body = readBody(content, 0, content.length, fault);
            return fault == StoreFault.TRUNCATE_RESPONSE
                    ? createFailure(Reason.UNAVAILABLE, "Truncated response for key=" + key)
                    : createResponse(body);
        });
    }

    @Override
    public CompletableFuture<Void> getRange(String key, long position, ByteBuffer destination) {
        ByteBuffer target = destination.slice();
        return startCall(Operation.GET, key, target.remaining(), fault -> {
            byte[] content = bucket.getObject(key);
            byte[] body = readBody(content, position, target.remaining(), fault);
            return result -> {
                target.put(0, body);
                if (body.length == target.remaining()) {
                    result.complete(null);
                } else {
                    result.completeExceptionally(new ObjectStoreException(
                            position + target.remaining() > content.length
                                    ? Reason.OBJECT_TOO_SHORT
                                    : Reason.UNAVAILABLE,
                            "Truncated response for key=%s, position=%d: received %d of %d bytes"
                                    .formatted(key, position, body.length, target.remaining()),
                            null));
                }
            };
        });
    }

    @Override
    public CompletableFuture<OptionalLong> findObjectSize(String key) {
        return startCall(Operation.GET, key, 0, _ -> createResponse(OptionalLong.of(bucket.getObject(key).length)))
                .exceptionallyCompose(error -> ObjectStoreException.hasReason(error, Reason.NOT_FOUND)
                        ? CompletableFuture.completedFuture(OptionalLong.empty())
                        : CompletableFuture.failedFuture(error));
    }

    @Override
    public CompletableFuture<ObjectPage> listObjectsAfter(
            String prefix, @Nullable String startAfterKey, @Nullable String continuationToken) {
        // A continuation token is the last key of its page.
        String previousKey = continuationToken != null ? continuationToken : startAfterKey;
        return startCall(Operation.LIST, prefix, 0, _ -> createResponse(bucket.listObjects(prefix, previousKey)));
    }

    @Override
    public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
        if (keys.size() > MAX_DELETE_KEYS) {
            throw new IllegalArgumentException(
                    "keyCount=%d exceeds the limit of %d".formatted(keys.size(), MAX_DELETE_KEYS));
        }
        List<String> copiedKeys = List.copyOf(keys);
        return startCall(Operation.DELETE, keys.isEmpty() ? "" : keys.getFirst(), 0, _ -> {
            List<String> failedKeys = new ArrayList<>();
            for (String key : copiedKeys) {
                if (store.undeletableKeys.test(key)) {
                    failedKeys.add(key);
                } else {
                    bucket.deleteObject(key);
                }
            }
            return createResponse(failedKeys);
        });
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private <T> CompletableFuture<T> startCall(Operation operation, String key, long sizeBytes, Request<T> request) {
        if (thread != null) {
            thread.process.checkAlive();
        }
        if (isClosed) {
            return CompletableFuture.failedFuture(
                    new ObjectStoreException(Reason.UNAVAILABLE, "The client is closed", null));
        }
        StoreCall call = new StoreCall(thread == null ? "" : thread.process.node.getName(), operation, key, sizeBytes);
        CompletableFuture<T> result = new CompletableFuture<>();
        store.admitCall(call, () -> sendRequest(call, request, result));
        return result;
    }

    private <T> void sendRequest(StoreCall call, Request<T> request, CompletableFuture<T> result) {
        StoreFault fault = store.drawFault(call);
        long nowNanos = simulation.getNowNanos();
        long deadlineNanos = nowNanos + store.callTimeoutNanos;
        switch (fault) {
            case UNAVAILABLE -> scheduleResponse(nowNanos, createFailure(Reason.UNAVAILABLE, fault, call), result);
            case THROTTLED -> scheduleResponse(nowNanos, createFailure(Reason.THROTTLED, fault, call), result);
            case ACCESS_DENIED -> scheduleResponse(nowNanos, createFailure(Reason.ACCESS_DENIED, fault, call), result);
            case HANG -> scheduleResponse(deadlineNanos, createFailure(Reason.TIMED_OUT, fault, call), result);
            case APPLY_LATE -> {
                long failureNanos =
                        scheduleResponse(deadlineNanos, createFailure(Reason.TIMED_OUT, fault, call), result);
                simulation.scheduleAt(
                        failureNanos + store.lateApplyDelay.drawNanos(store.random),
                        null,
                        () -> applyRequest(request, fault));
            }
            case NOT_FOUND ->
                scheduleResponse(simulation.getNowNanos(), createFailure(Reason.NOT_FOUND, fault, call), result);
            case NONE, DELAY, LOSE_RESPONSE, CORRUPT_RESPONSE, TRUNCATE_RESPONSE ->
                simulation.scheduleAt(store.reserveTransfer(call) + drawRequestNanos(fault), null, () -> {
                    Response<T> response = applyRequest(request, fault);
                    scheduleResponse(
                            simulation.getNowNanos(),
                            fault == StoreFault.LOSE_RESPONSE
                                    ? createFailure(Reason.UNAVAILABLE, fault, call)
                                    : response,
                            result);
                });
        }
    }

    private long drawRequestNanos(StoreFault fault) {
        return store.latency.drawNanos(store.random)
                + (fault == StoreFault.DELAY ? store.random.nextLong(1_000_000_000L) : 0);
    }

    private <T> long scheduleResponse(long sendNanos, Response<T> response, CompletableFuture<T> result) {
        long arrivalNanos = sendNanos + store.latency.drawNanos(store.random);
        simulation.scheduleAt(arrivalNanos, thread, () -> {
            if (!result.isDone()) {
                response.completeCall(result);
            }
        });
        return arrivalNanos;
    }

    private byte[] readBody(byte[] content, long position, int length, StoreFault fault) {
        int start = (int) Math.min(position, content.length);
        int bodyLength = Math.min(length, content.length - start);
        if (bodyLength > 0 && fault == StoreFault.TRUNCATE_RESPONSE) {
            bodyLength = store.random.nextInt(bodyLength);
        }
        byte[] body = Arrays.copyOfRange(content, start, start + bodyLength);
        if (bodyLength > 0 && fault == StoreFault.CORRUPT_RESPONSE) {
            body[store.random.nextInt(bodyLength)] ^= (byte) 0xff;
        }
        return body;
    }

    private static <T> Response<T> applyRequest(Request<T> request, StoreFault fault) {
        try {
            return request.applyRequest(fault);
        } catch (ObjectStoreException e) {
            return result -> result.completeExceptionally(e);
        }
    }

    private static <T> Response<T> createResponse(T value) {
        return result -> result.complete(value);
    }

    private static <T> Response<T> createFailure(Reason reason, StoreFault fault, StoreCall call) {
        return createFailure(reason, "Injected fault=" + fault + " in " + call);
    }

    private static <T> Response<T> createFailure(Reason reason, String message) {
        return result -> result.completeExceptionally(new ObjectStoreException(reason, message, null));
    }

    private static byte[] copyBytes(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(buffer.position(), bytes);
        return bytes;
    }

    /** A real client reads the buffer at any time during the call. */
    private static void checkUnmodified(String key, ByteBuffer buffer, byte[] expected) {
        if (!buffer.equals(ByteBuffer.wrap(expected))) {
            throw new IllegalStateException("The buffer for key=" + key + " was modified before its upload completed");
        }
    }
}
