package io.tierlog.controller;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.wire.AppliedPosition;
import io.tierlog.metadata.wire.ControllerMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** Brings new sessions up to the current image, by deltas or by a snapshot. Serves one leadership. */
final class SessionSynchronizer {
    private final DeltaHistory history;
    private final Worker worker;
    private final int chunkBytes;
    private final Consumer<Throwable> fatalErrorHandler;
    private final EventLoop loop;

    /** The sessions that wait for the snapshot that is being encoded. */
    private final List<BrokerSession> waitingSessions = new ArrayList<>();

    private final List<byte[]> framesAfterSnapshot = new ArrayList<>();

    SessionSynchronizer(
            DeltaHistory history,
            Worker worker,
            int chunkBytes,
            Consumer<Throwable> fatalErrorHandler,
            EventLoop loop) {
        this.history = history;
        this.worker = worker;
        this.chunkBytes = chunkBytes;
        this.fatalErrorHandler = fatalErrorHandler;
        this.loop = loop;
    }

    /** Synchronizes a session whose {@code highestApplied}, if it is of this generation, is part of the state. */
    void synchronizeSession(BrokerSession session, ControllerState state) {
        AppliedPosition applied = session.getHello().highestApplied();
        Collection<byte[]> frames = session.getHello().hasImage()
                        && applied != null
                        && applied.generation() == state.image().generation()
                ? history.findFramesAfter(applied.position().index())
                : null;
        if (frames != null) {
            completeSession(session, frames);
            return;
        }
        waitingSessions.add(session);
        if (waitingSessions.size() == 1) {

            loop.handleCompletion(worker.submit(() -> encodeChunks(state)), this::sendSnapshot, fatalErrorHandler);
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

        List<byte[]> frames = new ArrayList<>();
        for (int start = 0; start < snapshot.length; start += chunkBytes) {
            int end = Math.min(snapshot.length, start + chunkBytes);
            frames.add(ControllerMessage.CODEC.encodeMessage(
                    new ControllerMessage.SnapshotChunk(
                            Arrays.copyOfRange(snapshot, start, end),
                            end == snapshot.length,
                            state.leaderships().getLast().leadershipId()),
                    state.image().featureLevel()));
        }
        return frames;
    }
}
