package io.tierlog.tiering.tail;

import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TailStream;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.TailKey;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one broker supplied with a stream that a snapshot in the bucket has, and reports its trims. Owned by the uploader's event loop. */
final class StreamSession {
    private static final Logger LOG = LoggerFactory.getLogger(StreamSession.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private static final Duration REPORT_DELAY = Duration.ofSeconds(1);

    /** Segments close sooner, so only a partition without uploads blocks trims for this long. It then pins one stream and no later one. */
    private static final long MAX_UNTRIMMED_NANOS = Duration.ofHours(1).toNanos();

    private final int brokerId;
    private final Clock clock;
    private final EventLoop loop;
    private final ControllerClient controller;
    private final Runnable listener;
    private MetadataImage image = MetadataImage.EMPTY;
    private long brokerEpoch;
    private long lastStreamId = -1;
    private @Nullable StreamContents current;
    private @Nullable StreamContents successor;
    private boolean registering;
    private boolean reportPending;
    private boolean isAdoptionReported;
    private long reportedTrimSequence;
    private long lastTrimNanos;

    /** {@code listener} runs when {@link #hasSuccessor} has become true. */
    StreamSession(int brokerId, Clock clock, EventLoop loop, ControllerClient controller, Runnable listener) {
        this.brokerId = brokerId;
        this.clock = clock;
        this.loop = loop;
        this.controller = controller;
        this.listener = listener;
    }

    void updateImage(MetadataImage newImage, long ownBrokerEpoch) {
        image = newImage;
        brokerEpoch = ownBrokerEpoch;
        registerSuccessor();
    }

    MetadataImage getImage() {
        return image;
    }

    /** Returns the stream to write to, or null if there is none. */
    @Nullable
    StreamContents findWritableStream() {
        TailStream stream = findRegistration();
        return stream != null && stream.isWritable() ? current : null;
    }

    boolean isRetired() {
        TailStream stream = findRegistration();
        return stream != null && stream.status() == TailStream.Status.RETIRED;
    }

    boolean hasSuccessor() {
        return successor != null;
    }

    /** Replaces the stream. No object of it is being written. */
    void adoptSuccessor() {
        current = successor;
        successor = null;
        isAdoptionReported = false;
        reportedTrimSequence = 0;
        lastTrimNanos = clock.getMonotonicNanos();
        scheduleReport();
        registerSuccessor();
    }

    /** Gives up the stream, one of whose keys has a seal. */
    void leaveStream() {
        current = null;
        registerSuccessor();
    }

    /** Reports the trims for as long as the stream has objects. */
    void scheduleReport() {
        if (!reportPending) {
            reportPending = true;
            loop.schedule(REPORT_DELAY, this::sendReport);
        }
    }

    private @Nullable TailStream findRegistration() {
        return current == null ? null : image.tail().getStream(current.getStreamId());
    }

    private void registerSuccessor() {
        StreamContents stream = findWritableStream();
        if (stream != null && stream.getConfirmedSequence() == reportedTrimSequence) {
            lastTrimNanos = clock.getMonotonicNanos();
        }
        boolean isRequired =
                stream == null || isRetired() || clock.getMonotonicNanos() - lastTrimNanos > MAX_UNTRIMMED_NANOS;
        if (!isRequired || registering || successor != null) {
            return;
        }
        registering = true;
        loop.handleCompletion(
                controller
                        .sendRequest(new ControllerRequest.RegisterTailStream(brokerId, brokerEpoch, lastStreamId))
                        .thenCompose(registered -> controller
                                .sendRequest(new ControllerRequest.ConfirmSnapshot())
                                .thenApply(_ -> registered)),
                registered -> {
                    long streamId = registered.streamId();
                    LOG.info("The tail continues in streamId={}", streamId);
                    registering = false;
                    lastStreamId = streamId;
                    successor = new StreamContents(new TailKey(image.clusterId(), registered, 0));
                    listener.run();
                },
                _ -> loop.schedule(RETRY_DELAY, () -> {
                    registering = false;
                    registerSuccessor();
                }));
    }

    private void sendReport() {
        StreamContents stream = findWritableStream();
        reportPending = false;
        if (stream == null) {
            return;
        }
        long sequence = stream.getConfirmedSequence();
        long trimSequence = stream.advanceTrim(image);
        if (isAdoptionReported && trimSequence == reportedTrimSequence) {
            if (trimSequence < sequence) {
                scheduleReport();
            }
            return;
        }
        reportPending = true;
        Runnable scheduleNext = () -> {
            reportPending = false;
            scheduleReport();
        };
        loop.handleCompletion(
                controller.sendRequest(new ControllerRequest.AdvanceTailStream(stream.getStreamId(), trimSequence)),
                _ -> {
                    if (stream.equals(current)) {
                        lastTrimNanos = trimSequence > reportedTrimSequence ? clock.getMonotonicNanos() : lastTrimNanos;
                        isAdoptionReported = true;
                        reportedTrimSequence = trimSequence;
                    }
                    scheduleNext.run();
                },
                _ -> scheduleNext.run());
    }
}
