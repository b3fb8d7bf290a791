package io.tierlog.tiering.context;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.storage.LocalLog;
import org.jspecify.annotations.Nullable;

/** The state of {@code replica} without its local log. */
public record RemoteOnlyInputs(ReadInputs replica) implements ReadInputs {
    @Override
    public EventLoop getEventLoop() {
        return replica.getEventLoop();
    }

    @Override
    public PartitionId getPartitionId() {
        return replica.getPartitionId();
    }

    @Override
    public @Nullable LocalLog getLog() {
        return null;
    }

    @Override
    public RemoteLog getRemoteLog() {
        return replica.getRemoteLog();
    }

    @Override
    public MetadataImage getImage() {
        return replica.getImage();
    }

    @Override
    public boolean isClosed() {
        return replica.isClosed();
    }
}
