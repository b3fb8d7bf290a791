package io.tierlog.controller;

import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.format.NewerVersionException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.controller.consensus.ConsensusLog;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.wire.ControllerMessage;
import io.tierlog.metadata.wire.LogEntry;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies the metadata log on the consensus log's thread, and reports each change on the controller's loop. */
final class MetadataStateMachine implements ConsensusLog.StateMachine {
    /** Receives the changes, in order. */
    interface Listener {
        /** Reports the state after {@code delta}, or after a snapshot if {@code delta} is null. */
        void onStateChanged(ControllerState state, ControllerMessage.@Nullable Delta delta);

        void onLeadershipChanged(long term);
    }

    private final EventLoop loop;
    private final FeatureLevels levels;
    private final Listener listener;
    private volatile ControllerState state = ControllerState.EMPTY;

    MetadataStateMachine(EventLoop loop, FeatureLevels levels, Listener listener) {
        this.levels = levels;
        this.loop = loop;
        this.listener = listener;
    }

    @Override
    public boolean applyEntry(MetadataPosition position, byte[] encodedEntry) throws IOException {
        LogEntry entry = LogEntry.decodeEntry(encodedEntry);
        if (!state.acceptsEntry(position, entry)) {
            return false;
        }
        ControllerState newState = state.applyEntry(position, entry);
        if (newState.getIndex() != state.getIndex()) {
            publishState(newState, new ControllerMessage.Delta(position, entry));
        }
        return true;
    }

    @Override
    public Supplier<byte[]> captureSnapshot() {
        return state::encodeSnapshot;
    }

    @Override
    public void restoreSnapshot(byte @Nullable [] snapshot) throws IOException {
        publishState(snapshot == null ? ControllerState.EMPTY : ControllerState.decodeSnapshot(snapshot), null);
    }

    @Override
    public String getLineage() {
        MetadataImage image = state.image();
        return image.isFormatted() ? image.clusterId() + "/" + image.generation() : "";
    }

    @Override
    public int getFeatureLevel() {
        return state.image().featureLevel();
    }

    @Override
    public void onLeadershipChanged(long term) {
        loop.execute(() -> listener.onLeadershipChanged(term));
    }

    private void publishState(ControllerState newState, ControllerMessage.@Nullable Delta delta)
            throws NewerVersionException {
        if (newState.image().featureLevel() > levels.maxLevel()) {
            throw new NewerVersionException("The metadata log", newState.image().featureLevel(), levels.maxLevel());
        }
        state = newState;
        loop.execute(() -> listener.onStateChanged(newState, delta));
    }
}
