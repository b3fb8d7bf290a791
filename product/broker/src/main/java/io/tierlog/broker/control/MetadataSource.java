package io.tierlog.broker.control;

import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TopicChange;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.wire.ReaderRegistration;
import java.util.List;
import java.util.function.Supplier;

/** Where a reader gets its metadata and its lease, and sends its requests: the {@code metadata.source}. Thread-safe. */
public interface MetadataSource extends ControllerClient {
    /** The calls are in order, and never concurrent. */
    interface Listener {
        void onMetadata(MetadataImage image, List<TopicChange> changes, List<ReaderRegistration> readers);

        /** The metadata that has been passed so far may be served until the monotonic time {@code deadlineNanos}. */
        void onLeaseRenewed(long deadlineNanos);
    }

    /** Starts to follow the metadata in the background. */
    void start(Supplier<ReaderRegistration> registration, Listener listener);

    /** Returns why the reader has no lease, for a time at which that is so. */
    String describeMissingLease();
}
