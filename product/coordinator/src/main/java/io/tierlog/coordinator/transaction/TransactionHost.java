package io.tierlog.coordinator.transaction;

import io.tierlog.common.io.EventLoop;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.concurrent.CompletableFuture;

/** One shard of the broker, as transactions use it. Except for {@link #getEventLoop}, it is called on that shard. */
public interface TransactionHost extends TransactionRequest.Sender {
    EventLoop getEventLoop();

    MetadataImage getImage();

    /** Returns the time for new state, which unlike the image's cluster time advances without metadata. Nothing may expire by it. */
    long estimateClusterTimeMs();

    CompletableFuture<ControllerRequest.ProducerIdBlock> allocateProducerIds();
}
