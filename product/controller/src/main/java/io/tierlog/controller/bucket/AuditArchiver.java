package io.tierlog.controller.bucket;

import io.tierlog.common.Backoff;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.objectformat.AuditObject;
import io.tierlog.objectstore.ObjectStore;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the audit log from the image into objects, which are never deleted. Until then the metadata snapshots hold the events.
 * Owned by the loop of one leadership.
 */
final class AuditArchiver {
    private static final Logger LOG = LoggerFactory.getLogger(AuditArchiver.class);
    private static final int MIN_EVENTS_PER_OBJECT = 256;
    private static final int MAX_EVENTS_PER_OBJECT = 2000;

    /** Bounds the number of small objects, whatever the rate of events. */
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(30);

    private final EventLoop loop;
    private final Worker worker;
    private final ObjectStore store;
    private final BucketJobs.Host host;
    private final GenerationCheck generationCheck;
    private final Backoff backoff;
    private boolean running;

    /** Runs after a small object. A full one does not wait for it, or a burst of changes would reach the limit of the image. */
    private @Nullable Timer smallObjectDelay;

    AuditArchiver(
            EventLoop loop,
            Worker worker,
            ObjectStore store,
            BucketJobs.Host host,
            GenerationCheck generationCheck,
            Backoff backoff) {
        this.loop = loop;
        this.worker = worker;
        this.store = store;
        this.host = host;
        this.generationCheck = generationCheck;
        this.backoff = backoff;
    }

    /** Logs the events among the records of a committed entry, and starts an object if one is due. */
    void handleRecords(List<MetadataRecord> records) {
        for (MetadataRecord record : records) {
            if (record instanceof MetadataRecord.ActionAudited audited) {
                LOG.info("Audit: {}", audited.action().formatText());
            }
        }
        if (!running
                && host.getImage().auditLog().events().size()
                        >= (smallObjectDelay == null ? MIN_EVENTS_PER_OBJECT : MAX_EVENTS_PER_OBJECT)) {
            running = true;
            generationCheck.checkGeneration(_ -> writeObject(), this::handleFailure);
        }
    }

    private void writeObject() {
        MetadataImage image = host.getImage();
        int generation = image.auditLog().events().getFirst().generation();
        AuditObject object = new AuditObject(image.auditLog().events().stream()
                .takeWhile(event -> event.generation() == generation)
                .limit(MAX_EVENTS_PER_OBJECT)
                .toList());
        loop.handleCompletion(
                worker.submit(object::encodeObject)
                        .thenCompose(content -> new MetadataBucket(store)
                                .writeAndReadBack(object.formatKey(image.clusterId()), content)),
                _ -> host.proposeDecision(
                        entry -> entry.confirmAuditObject(
                                object.events().getLast().sequence() + 1),
                        () -> finishObject(object)),
                this::handleFailure);
    }

    private void finishObject(AuditObject object) {
        running = false;
        if (object.events().size() < MAX_EVENTS_PER_OBJECT && smallObjectDelay == null) {
            smallObjectDelay = loop.schedule(MIN_INTERVAL, () -> smallObjectDelay = null);
        }
    }

    private void handleFailure(Throwable error) {
        LOG.warn("Cannot move the audit log to the bucket; retrying: {}", error.toString());
        // The next entry after the delay, at the latest that of the cluster time, starts the next object.
        loop.schedule(backoff.computeNextDelay(), () -> running = false);
    }
}
