package io.tierlog.controller;

import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.wire.AppliedPosition;
import io.tierlog.metadata.wire.ControllerMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** Brings new sessions up to the current image, by deltas or by a snapshot. Serves one leadership. */
final class SessionSynchronizer {
    private final ControllerContext context;
    private final EventLoop loop;

    /** The sessions that wait for the snapshot that is being encoded. */
    private final List<BrokerSession> waitingSessions = new ArrayList<>();

    private final List<byte[]> framesAfterSnapshot = new ArrayList<>();

    SessionSynchronizer(ControllerContext context, EventLoop loop) {
        this.context = context;
        this.loop = loop;
    }

    /** Synchronizes a session whose {@code highestApplied}, if it is of this generation, is part of the state. */
    void synchronizeSession(BrokerSession session) {
        AppliedPosition applied = session.getHello().highestApplied();
        Collection<byte[]> frames = session.getHello().hasImage()
                        && applied != null
                        && applied.generation() == context.getImage().generation()
                ? context.history().findFramesAfter(applied.position().index())
                : null;
        if (frames != null) {
            completeSession(session, frames);
            return;
        }
        waitingSessions.add(session);
        if (waitingSessions.size() == 1) {
            ControllerState state = context.getState();
            loop.handleCompletion(
                    context.worker().submit(() -> encodeChunks(state)),
                    this::sendSnapshot,
                    context.environment().fatalErrorHandler());
        }
    }

    /** Notes a delta that the snapshot in progress lacks. */
    void recordDelta(byte[] frame) {
        if (!waitingSessions.isEmpty()) {
            framesAfterSnapshot.add(frame);
        }
    }

    private void sendSnapshot(List<byte[]> chunkFrames) {
        for (BrokerSession session : waitingSessions) {
            chunkFrames.forEach(session::sendFrame);
            completeSession(session, framesAfterSnapshot);
        }
        waitingSessions.clear();
        framesAfterSnapshot.clear();
    }

    private static void completeSession(BrokerSession session, Collection<byte[]> deltaFrames) {
        deltaFrames.forEach(session::sendFrame);
        session.sendMessage(new ControllerMessage.Synchronized());
        session.subscribe();
    }

    private List<byte[]> encodeChunks(ControllerState state) {
        byte[] snapshot = MetadataCodec.encodeSnapshot(state.image());
        int chunkBytes = context.config().snapshotChunkBytes();
        List<byte[]> frames = new ArrayList<>();
        for (int start = 0; start < snapshot.length; start += chunkBytes) {
            int end = Math.min(snapshot.length, start + chunkBytes);
            frames.add(ControllerMessage.CODEC.encodeMessage(new ControllerMessage.SnapshotChunk(
                    Arrays.copyOfRange(snapshot, start, end),
                    end == snapshot.length,
                    state.leaderships().getLast().leadershipId())));
        }
        return frames;
    }
}
