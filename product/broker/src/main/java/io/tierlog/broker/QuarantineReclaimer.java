package io.tierlog.broker;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.storage.Quarantine;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the quarantine if the broker needs its space and it cannot hold the last copy of an acknowledged record. A writable
 * leader holds every committed record, so that is proved when each partition has one and none has lost records.
 */
final class QuarantineReclaimer {
    private static final Logger LOG = LoggerFactory.getLogger(QuarantineReclaimer.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** Longer than the controller takes to fence a broker, so that a leader in the image has run since this broker's start. */
    private static final int REQUIRED_CHECK_COUNT = 10;

    private final Quarantine quarantine;
    private final EventLoop loop;
    private final Worker worker;
    private final BooleanSupplier hasControllerSession;
    private final Supplier<MetadataImage> latestImage;
    private final LongSupplier freeBytes;
    private int passedCheckCount;

    QuarantineReclaimer(
            Quarantine quarantine,
            EventLoop loop,
            Worker worker,
            BooleanSupplier hasControllerSession,
            Supplier<MetadataImage> latestImage,
            LongSupplier freeBytes) {
        this.quarantine = quarantine;
        this.loop = loop;
        this.worker = worker;
        this.hasControllerSession = hasControllerSession;
        this.latestImage = latestImage;
        this.freeBytes = freeBytes;
    }

    /** Checks now, and then periodically until the quarantine is empty. */
    void checkQuarantine() {
        passedCheckCount = hasControllerSession.getAsBoolean() && hasEveryRecord(latestImage.get())
                ? Math.min(passedCheckCount + 1, REQUIRED_CHECK_COUNT)
                : 0;
        boolean isRedundant = passedCheckCount == REQUIRED_CHECK_COUNT;
        loop.handleCompletion(
                worker.submit(() -> {
                    long sizeBytes = quarantine.measureBytes();
                    if (isRedundant && sizeBytes > Math.max(0, freeBytes.getAsLong())) {
                        LOG.warn("Deleting sizeBytes={} of quarantined files, which the leaders hold too", sizeBytes);
                        quarantine.deleteFiles();
                    }
                    return sizeBytes;
                }),
                sizeBytes -> {
                    if (sizeBytes > 0) {
                        loop.schedule(CHECK_INTERVAL, this::checkQuarantine);
                    }
                },
                error -> {
                    LOG.warn("Cannot measure or delete the quarantine: {}", error.toString());
                    loop.schedule(CHECK_INTERVAL, this::checkQuarantine);
                });
    }

    /** After a restore, the image may lack partitions until the operator enables deletion. */
    private static boolean hasEveryRecord(MetadataImage image) {
        return image.deletionQueue().enabled()
                && image.topics().values().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .allMatch(partition -> partition.state().hasWritableLeader()
                                && image.isBrokerActive(partition.state().leaderId())
                                && partition.remoteLog().listLostRanges().isEmpty());
    }
}
