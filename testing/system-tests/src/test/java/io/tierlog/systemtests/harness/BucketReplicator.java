package io.tierlog.systemtests.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.kafka.common.utils.Utils;

/**
 * The asynchronous replication of a store: copies the new objects, overwrites and deletions of one embedded store's bucket to
 * another's, each after its own random delay. It works on the files, so neither store has to run. As on S3, keys arrive in any order,
 * but a change never replaces a later change of the same key. It overwrites whatever the replica has under that key.
 *
 * <pre>
 * BucketReplicator replicator = cluster.addResource(new BucketReplicator(
 *         cluster.getDirectory().getObjectStoreDirectory(), replicaDirectory, Duration.ofSeconds(5), seed));
 * EmbeddedStore replica = cluster.addResource(EmbeddedStore.start(replicaDirectory, TestCluster.BUCKET, 0));
 * </pre>
 */
public final class BucketReplicator implements AutoCloseable {
    private static final long SCAN_INTERVAL_MS = 100;

    /** The embedded store's parts of multipart uploads, and the temporary files of its PUTs. */
    private static final Pattern INTERNAL_FILE = Pattern.compile("\\..*|.*-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    /** A PUT or a deletion of the source bucket. */
    public record Change(String key, boolean deletion) {}

    private record PendingChange(Change change, long sequence, long dueNanos) {}

    private record Version(Object fileKey, FileTime modificationTime, long sizeBytes) {}

    private final Path sourceBucket;
    private final Path replicaBucket;
    private final Path stagingDirectory;
    private final Duration maxDelay;
    private final Random random;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final Map<String, Version> sourceVersions = new TreeMap<>();
    private final Map<String, Long> deliveredSequences = new HashMap<>();
    private final List<PendingChange> pendingChanges = new ArrayList<>();
    private final List<Change> deliveredChanges = new ArrayList<>();
    private Predicate<Change> withheldChanges = _ -> false;
    private long nextSequence;
    private IOException failure;

    /** Starts to replicate. The directories are those of {@code EmbeddedStore.start}, and both buckets are {@link TestCluster#BUCKET}. */
    public BucketReplicator(Path sourceStoreDirectory, Path replicaStoreDirectory, Duration maxDelay, long seed)
            throws IOException {
        this.sourceBucket = sourceStoreDirectory.resolve(TestCluster.BUCKET);
        this.replicaBucket = Files.createDirectories(replicaStoreDirectory.resolve(TestCluster.BUCKET));
        this.stagingDirectory =
                Files.createTempDirectory(replicaStoreDirectory.toAbsolutePath().getParent(), "replication-");
        this.maxDelay = maxDelay;
        this.random = new Random(seed);
        var _ = executor.scheduleWithFixedDelay(this::replicateDueChanges, 0, SCAN_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Delivers nothing once it has returned. The source's changes still queue up, and survive the loss of its directory. */
    public void stopDelivery() {
        withholdChanges(_ -> true);
    }

    public void resumeDelivery() {
        withholdChanges(_ -> false);
    }

    /** Delivers only the changes that do not satisfy {@code filter}, which replaces the previous one. The others stay queued. */
    public synchronized void withholdChanges(Predicate<Change> filter) {
        withheldChanges = filter;
    }

    /** Delivers at once every change of the source that is not withheld. */
    public synchronized void deliverPendingChanges() throws IOException {
        scanSource();
        deliverChanges(_ -> true);
    }

    public synchronized List<Change> listPendingChanges() {
        return pendingChanges.stream().map(PendingChange::change).toList();
    }

    /** Returns the changes that have been applied to the replica, in that order. */
    public synchronized List<Change> listDeliveredChanges() {
        return List.copyOf(deliveredChanges);
    }

    /** Discards the queued changes, and throws the first failure of the background thread. */
    @Override
    public void close() throws IOException {
        executor.close();
        Utils.delete(stagingDirectory.toFile());
        if (failure != null) {
            throw failure;
        }
    }

    private synchronized void replicateDueChanges() {
        try {
            scanSource();
            long nowNanos = System.nanoTime();
            deliverChanges(pending -> pending.dueNanos() - nowNanos <= 0);
        } catch (IOException e) {
            failure = e;
            throw new UncheckedIOException(e);
        }
    }

    private void scanSource() throws IOException {
        Map<String, Version> versions = listSourceVersions();
        // The loss of a site deletes no object of the replica.
        if (!Files.isDirectory(sourceBucket)) {
            return;
        }
        for (Map.Entry<String, Version> entry : versions.entrySet()) {
            if (!entry.getValue().equals(sourceVersions.get(entry.getKey()))) {
                try {
                    Files.copy(
                            sourceBucket.resolve(entry.getKey()),
                            getStagedFile(nextSequence),
                            StandardCopyOption.COPY_ATTRIBUTES);
                } catch (NoSuchFileException _) {
                    continue;
                }
                sourceVersions.put(entry.getKey(), entry.getValue());
                enqueueChange(new Change(entry.getKey(), false));
            }
        }
        for (String key : List.copyOf(sourceVersions.keySet())) {
            // A directory scan can miss a file that is replaced meanwhile.
            if (!versions.containsKey(key) && Files.notExists(sourceBucket.resolve(key))) {
                sourceVersions.remove(key);
                enqueueChange(new Change(key, true));
            }
        }
    }

    private Map<String, Version> listSourceVersions() throws IOException {
        Map<String, Version> versions = new TreeMap<>();
        Files.walkFileTree(sourceBucket, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                String key = sourceBucket.relativize(file).toString();
                if (!INTERNAL_FILE.matcher(key).matches()) {
                    versions.put(
                            key, new Version(attributes.fileKey(), attributes.lastModifiedTime(), attributes.size()));
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException error) throws IOException {
                if (error instanceof NoSuchFileException) {
                    return FileVisitResult.CONTINUE;
                }
                throw error;
            }
        });
        return versions;
    }

    private void enqueueChange(Change change) {
        long delayNanos = random.nextLong(maxDelay.toNanos() + 1);
        pendingChanges.add(new PendingChange(change, nextSequence++, System.nanoTime() + delayNanos));
    }

    private void deliverChanges(Predicate<PendingChange> isDue) throws IOException {
        Predicate<PendingChange> isDeliverable = isDue.and(pending -> !withheldChanges.test(pending.change()));
        List<PendingChange> deliverable = pendingChanges.stream()
                .filter(isDeliverable)
                .sorted(Comparator.comparingLong(PendingChange::dueNanos))
                .toList();
        for (PendingChange pending : deliverable) {
            pendingChanges.remove(pending);
            applyChange(pending);
        }
    }

    private void applyChange(PendingChange pending) throws IOException {
        String key = pending.change().key();
        Path stagedFile = getStagedFile(pending.sequence());
        if (deliveredSequences.merge(key, pending.sequence(), Math::max) > pending.sequence()) {
            Files.deleteIfExists(stagedFile);
            return;
        }
        Path replicaFile = replicaBucket.resolve(key);
        if (pending.change().deletion()) {
            Files.deleteIfExists(replicaFile);
        } else {
            Files.createDirectories(replicaFile.getParent());
            Files.move(stagedFile, replicaFile, StandardCopyOption.ATOMIC_MOVE);
        }
        deliveredChanges.add(pending.change());
    }

    private Path getStagedFile(long sequence) {
        return stagingDirectory.resolve(Long.toString(sequence));
    }
}
