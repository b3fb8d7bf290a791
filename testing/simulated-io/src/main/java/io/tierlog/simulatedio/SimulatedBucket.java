package io.tierlog.simulatedio;

import io.tierlog.common.format.Checksums;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStore.MultipartUpload;
import io.tierlog.objectstore.ObjectStore.ObjectPage;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import io.tierlog.objectstore.ObjectStore.UploadedPart;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The contents of the bucket. The public methods act at once and without faults; they are for tests. */
public final class SimulatedBucket {
    private record StoredPart(UploadedPart part, byte[] content) {}

    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final Map<MultipartUpload, Map<Integer, StoredPart>> openUploads = new LinkedHashMap<>();
    private final Set<MultipartUpload> completedUploads = new HashSet<>();
    private final List<Consumer<String>> deletionListeners = new ArrayList<>();
    private int minimumPartBytes = ObjectStore.MIN_PART_BYTES;
    private int pageSize = 1000;
    private long nextUploadId;
    private boolean ignoringConditions;
    private @Nullable String unlistableKey;

    SimulatedBucket() {}

    /** Returns a live, sorted view of the keys. */
    public NavigableSet<String> getKeys() {
        return Collections.unmodifiableNavigableSet(objects.navigableKeySet());
    }

    /** Returns the stored array itself, or null if {@code key} does not exist. */
    public byte @Nullable [] findObject(String key) {
        return objects.get(key);
    }

    public void putObject(String key, byte[] content) {
        objects.put(key, content);
    }

    /** Removes an object without notifying the deletion listeners. */
    public void removeObject(String key) {
        objects.remove(key);
    }

    /** Inverts the stored byte at {@code position}. */
    public void corruptObject(String key, int position) {
        Objects.requireNonNull(objects.get(key), key)[position] ^= (byte) 0xff;
    }

    public void truncateObject(String key, int sizeBytes) {
        objects.put(key, Arrays.copyOf(Objects.requireNonNull(objects.get(key), key), sizeBytes));
    }

    /** Returns the multipart uploads that are neither completed nor aborted. */
    public List<MultipartUpload> getOpenUploads() {
        return List.copyOf(openUploads.keySet());
    }

    /** Registers a listener that receives the key of an existing object just before a client deletes it. */
    public void addDeletionListener(Consumer<String> listener) {
        deletionListeners.add(listener);
    }

    /** Sets the smallest size of each part but the last; the default is that of S3. */
    public void setMinimumPartBytes(int minimumPartBytes) {
        this.minimumPartBytes = minimumPartBytes;
    }

    /** Sets the number of objects in a page of a listing; the default is 1,000. */
    public void setPageSize(int pageSize) {
        this.pageSize = pageSize;
    }

    byte[] getObject(String key) throws ObjectStoreException {
        byte[] content = objects.get(key);
        if (content == null) {
            throw new ObjectStoreException(Reason.NOT_FOUND, "No object has key=" + key, null);
        }
        return content;
    }

    /** Makes a conditional PUT overwrite an existing object, as on a store that ignores {@code If-None-Match}. */
    public void setIgnoringConditions(boolean isIgnoring) {
        ignoringConditions = isIgnoring;
    }

    boolean putObjectIfAbsent(String key, byte[] content) {
        if (ignoringConditions) {
            objects.put(key, content);
            return true;
        }
        return objects.putIfAbsent(key, content) == null;
    }

    void deleteObject(String key) {
        if (objects.containsKey(key)) {
            deletionListeners.forEach(listener -> listener.accept(key));
            objects.remove(key);
        }
    }

    /** Makes a listing that scans {@code key} time out, as one that scans millions of delete markers does. */
    public void setUnlistableKey(String key) {
        unlistableKey = key;
    }

    ObjectPage listObjects(String prefix, @Nullable String continuationToken) throws ObjectStoreException {
        if (unlistableKey != null
                && unlistableKey.startsWith(prefix)
                && (continuationToken == null || continuationToken.compareTo(unlistableKey) < 0)) {
            throw new ObjectStoreException(Reason.TIMED_OUT, "The listing has reached key=" + unlistableKey, null);
        }
        List<ObjectSummary> page = new ArrayList<>();
        Map<String, byte[]> tail =
                continuationToken == null ? objects.tailMap(prefix, true) : objects.tailMap(continuationToken, false);
        for (Map.Entry<String, byte[]> entry : tail.entrySet()) {
            if (!entry.getKey().startsWith(prefix)) {
                break;
            }
            if (page.size() == pageSize) {
                return new ObjectPage(page, page.getLast().key());
            }
            page.add(new ObjectSummary(entry.getKey(), entry.getValue().length));
        }
        return new ObjectPage(page, null);
    }

    MultipartUpload createUpload(String key) {
        MultipartUpload upload = new MultipartUpload(key, "upload-" + nextUploadId++);
        openUploads.put(upload, new HashMap<>());
        return upload;
    }

    UploadedPart storePart(MultipartUpload upload, int partNumber, byte[] content) throws ObjectStoreException {
        int checksum = Checksums.computeCrc32c(ByteBuffer.wrap(content));
        UploadedPart part = new UploadedPart(partNumber, Integer.toHexString(checksum), checksum);
        getParts(upload).put(partNumber, new StoredPart(part, content));
        return part;
    }

    void completeUpload(MultipartUpload upload, List<UploadedPart> parts) throws ObjectStoreException {
        if (completedUploads.contains(upload) && objects.containsKey(upload.key())) {
            return;
        }
        Map<Integer, StoredPart> storedParts = getParts(upload);
        if (parts.isEmpty()) {
            throw createRejection("MalformedXML: no parts", upload);
        }
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        int previousPartNumber = 0;
        for (UploadedPart part : parts) {
            StoredPart stored = storedParts.get(part.partNumber());
            if (stored == null || !stored.part.equals(part) || part.partNumber() <= previousPartNumber) {
                throw createRejection("InvalidPart: " + part, upload);
            }
            if (stored.content.length < minimumPartBytes && !part.equals(parts.getLast())) {
                throw createRejection(
                        "EntityTooSmall: partNumber=%d has sizeBytes=%d, below minimumPartBytes=%d"
                                .formatted(part.partNumber(), stored.content.length, minimumPartBytes),
                        upload);
            }
            previousPartNumber = part.partNumber();
            content.writeBytes(stored.content);
        }
        objects.put(upload.key(), content.toByteArray());
        openUploads.remove(upload);
        completedUploads.add(upload);
    }

    void abortUpload(MultipartUpload upload) {
        openUploads.remove(upload);
    }

    private Map<Integer, StoredPart> getParts(MultipartUpload upload) throws ObjectStoreException {
        Map<Integer, StoredPart> parts = openUploads.get(upload);
        if (parts == null) {
            throw new ObjectStoreException(Reason.NOT_FOUND, "NoSuchUpload: " + upload, null);
        }
        return parts;
    }

    private static ObjectStoreException createRejection(String detail, MultipartUpload upload) {
        return new ObjectStoreException(Reason.UNAVAILABLE, detail + " (" + upload + ")", null);
    }
}
