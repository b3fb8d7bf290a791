package io.tierlog.broker.control;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.AssignmentSnapshot;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicChange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores an {@link AssignmentSnapshot} whenever a broker is added, an assignment or a topic of this broker changes, or one of its chains
 * passes deleted records. Writes are asynchronous, and changes during a write share the next one. Owned by the metadata client's loop.
 */
final class AssignmentFile {
    private static final Logger LOG = LoggerFactory.getLogger(AssignmentFile.class);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final AssignmentStore store;
    private final Worker worker;
    private final EventLoop loop;

    private final int brokerId;
    private final Consumer<Map<PartitionId, List<Integer>>> writeListener;
    private @Nullable MetadataImage latestImage;
    private @Nullable AssignmentSnapshot initialSnapshot;
    private boolean changed;
    private boolean writing;

    /** {@code writeListener} receives the replicas of this broker's partitions whenever they are known to be durable. */
    AssignmentFile(
            Disk disk,
            Worker worker,
            EventLoop loop,
            Path dataDirectory,
            int brokerId,
            Consumer<Map<PartitionId, List<Integer>>> writeListener) {
        this.store = new AssignmentStore(disk, dataDirectory);
        this.worker = worker;
        this.loop = loop;

        this.brokerId = brokerId;
        this.writeListener = writeListener;
    }

    /** Reads the file, and then runs {@code onRead}. A missing or damaged file counts as no snapshot. */
    void readSnapshot(Runnable onRead, Consumer<Throwable> onFailure) {
        loop.handleCompletion(
                worker.submit(store::readSnapshot),
                snapshot -> {
                    initialSnapshot = snapshot.orElse(null);
                    snapshot.ifPresent(stored -> writeListener.accept(stored.findPartitions(brokerId)));
                    onRead.run();
                },
                onFailure);
    }

    /** Returns the snapshot that the directory had at start-up, if {@code image} was restored from older metadata. */
    @Nullable
    AssignmentSnapshot findMissingSnapshot(MetadataImage image) {
        return initialSnapshot != null && initialSnapshot.isMissingFrom(image) ? initialSnapshot : null;
    }

    /** Passes each image that has this start's registration. */
    void updateImage(MetadataImage image, List<TopicChange> changes) {
        changed = changed
                || latestImage == null
                || !latestImage.brokers().keySet().containsAll(image.brokers().keySet())
                || hasOwnChange(changes);
        latestImage = image;
        initialSnapshot = null;
        if (changed && !writing) {
            writeLatestImage();
        }
    }

    private void writeLatestImage() {
        MetadataImage image = Objects.requireNonNull(latestImage);
        changed = false;
        writing = true;
        loop.handleCompletion(
                worker.submit(() -> {
                    AssignmentSnapshot snapshot = AssignmentSnapshot.fromImage(image);
                    store.writeSnapshot(snapshot, image.featureLevel());
                    return snapshot.findPartitions(brokerId);
                }),
                storedReplicas -> {
                    writing = false;
                    writeListener.accept(storedReplicas);
                    if (changed) {
                        writeLatestImage();
                    }
                },
                failure -> {
                    LOG.error(
                            "Cannot store the assignments; new replicas wait until a retry succeeds: {}",
                            failure.toString());
                    loop.schedule(RETRY_INTERVAL, this::writeLatestImage);
                });
    }

    private boolean hasOwnChange(List<TopicChange> changes) {
        return changes.stream()
                .anyMatch(change -> change.current() != null && hasOwnChange(change.previous(), change.current()));
    }

    private boolean hasOwnChange(@Nullable Topic previousTopic, Topic topic) {
        List<Partition> previousPartitions = previousTopic != null
                        && previousTopic.config().equals(topic.config())
                        && previousTopic.name().equals(topic.name())
                ? previousTopic.partitions()
                : List.of();
        for (int index : topic.listChangedIndexes(previousPartitions)) {
            List<Integer> replicas = topic.partitions().get(index).state().replicas();
            List<Integer> previousReplicas = index < previousPartitions.size()
                    ? previousPartitions.get(index).state().replicas()
                    : List.of();
            if (!replicas.equals(previousReplicas)
                    && (replicas.contains(brokerId) || previousReplicas.contains(brokerId))) {
                return true;
            }
            if (replicas.contains(brokerId)
                    && index < previousPartitions.size()
                    && passesDeletedRecords(
                            previousPartitions.get(index).remoteLog(),
                            topic.partitions().get(index).remoteLog())) {
                return true;
            }
        }
        return false;
    }

    /** Their upload may have been skipped, which after a restore would look like a lost object. */
    private static boolean passesDeletedRecords(RemoteLog previousLog, RemoteLog log) {
        return log.endOffset() > previousLog.endOffset() && log.getRetainedStartOffset() > previousLog.endOffset();
    }
}
