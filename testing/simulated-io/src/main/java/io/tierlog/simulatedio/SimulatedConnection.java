package io.tierlog.simulatedio;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.Endpoint;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.HandshakeFailure;
import io.tierlog.common.io.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One end of a simulated TCP connection. */
final class SimulatedConnection implements Connection {
    private final SimulatedNetwork network;
    private final SimulatedEventLoop loop;
    private final SimulatedNode node;
    private final Endpoint listenerAddress;
    private final Runnable arrivalTask = this::handleArrival;
    /** The frames that the peer has sent and the handler has not received. */
    private final ArrayDeque<byte[]> inboundFrames = new ArrayDeque<>();

    private final List<IntFunction<byte[]>> framesBeforeConnect = new ArrayList<>();
    private @Nullable HandshakeFailure handshakeFailure;
    private int featureLevel;
    private @Nullable ConnectionHandler handler;
    private @Nullable SimulatedConnection peer;
    /** The number of queued frames, plus the end of the stream, whose latency has passed. */
    private int arrivedCount;

    private long lastArrivalNanos;
    /** Whether the end of the stream follows {@link #inboundFrames}. */
    private boolean isEndQueued;

    private boolean isReset;
    private boolean isClosed;
    /** Whether the peer sent a frame after this end went silent; the restarted host answers it with a reset. */
    private boolean hasUnacknowledgedFrame;

    SimulatedConnection(
            SimulatedNetwork network,
            SimulatedEventLoop loop,
            Endpoint listenerAddress,
            @Nullable ConnectionHandler handler) {
        this.listenerAddress = listenerAddress;
        this.network = network;
        this.loop = loop;
        this.node = loop.process.node;
        this.handler = handler;
        network.connections.add(this);
    }

    @Override
    public void send(ByteBuf frame) {
        loop.checkCurrentThread("Connection.send");
        byte[] content = takeContent(frame);
        if (isClosed || isReset) {
            return;
        }

        if (content.length > Network.MAX_FRAME_BYTES) {
            reset();
            if (peer != null) {
                peer.reset();
            }
        } else if (peer == null) {
            framesBeforeConnect.add(_ -> content);
        } else {
            network.countSentBytes(node, peer.node, content.length);
            peer.enqueueFrame(content);
        }
    }

    @Override
    public void sendEncoded(IntFunction<ByteBuf> encoder) {
        loop.checkCurrentThread("Connection.sendEncoded");
        if (peer != null) {
            send(encoder.apply(featureLevel));
        } else {
            framesBeforeConnect.add(level -> takeContent(encoder.apply(level)));
        }
    }

    @Override
    public int getFeatureLevel() {
        if (peer == null) {
            throw new IllegalStateException("The connection has not negotiated a feature level yet");
        }
        return featureLevel;
    }

    @Override
    public @Nullable HandshakeFailure getHandshakeFailure() {
        return handshakeFailure;
    }

    @Override
    public void close() {
        loop.checkCurrentThread("Connection.close");
        if (!isClosed) {
            closeAndNotifyPeer();
        }
    }

    void connectTo(Network.Service service) {
        if (isClosed || isReset) {
            return;
        }
        FeatureLevels peerLevels = ((SimulatedEventLoop) service.loop())
                .process
                .environment
                .release()
                .levels();
        OptionalInt commonLevel = loop.process.environment.release().levels().negotiateLevel(peerLevels);
        if (commonLevel.isEmpty()) {
            handshakeFailure = new HandshakeFailure(peerLevels);
            failAt(network.drawArrivalNanos());
            return;
        }
        featureLevel = commonLevel.getAsInt();
        SimulatedConnection server =
                new SimulatedConnection(network, (SimulatedEventLoop) service.loop(), listenerAddress, null);
        peer = server;
        server.peer = this;
        server.featureLevel = featureLevel;
        server.lastArrivalNanos = network.drawArrivalNanos();
        network.simulation.scheduleAt(server.lastArrivalNanos, server.loop, () -> {
            if (!server.isClosed) {
                server.handler = service.acceptor().apply(server);
                server.deliverFrames();
            }
        });
        framesBeforeConnect.forEach(encoder -> server.enqueueFrame(encoder.apply(featureLevel)));
        framesBeforeConnect.clear();
    }

    void failAt(long timeNanos) {
        network.simulation.scheduleAt(timeNanos, loop, this::reportClosure);
    }

    void reset() {
        if (!isClosed && !isReset) {
            isReset = true;
            inboundFrames.clear();
            failAt(network.drawArrivalNanos());
        }
    }

    boolean isBetween(SimulatedNode localNode, SimulatedNode remoteNode) {
        return node.index == localNode.index && peer != null && peer.node.index == remoteNode.index;
    }

    void resumeDelivery() {
        if (arrivedCount > 0 && !isClosed) {
            network.simulation.scheduleAt(network.drawArrivalNanos(), loop, this::deliverFrames);
        }
    }

    void handleTermination(SimulatedProcess process, boolean isSilent) {
        if (isClosed || !loop.process.equals(process)) {
            return;
        }
        if (peer != null) {
            // Frames that were still in the sender's buffers are lost.
            int lostCount = network.random.nextInt(peer.inboundFrames.size() + 1);
            for (int index = 0; index < lostCount; index++) {
                peer.inboundFrames.removeLast();
            }
            peer.arrivedCount = Math.min(peer.arrivedCount, peer.inboundFrames.size());
        }
        if (isSilent && peer != null && !peer.isClosed) {
            isClosed = true;
            hasUnacknowledgedFrame = !inboundFrames.isEmpty();
            inboundFrames.clear();
        } else {
            closeAndNotifyPeer();
        }
    }

    void handleStart(SimulatedNode startedNode) {
        if (node.index == startedNode.index && hasUnacknowledgedFrame) {
            closeAndNotifyPeer();
        }
    }

    private byte[] takeContent(ByteBuf frame) {
        byte[] content = network.frameFilter.apply(listenerAddress, ByteBufUtil.getBytes(frame));
        frame.release();
        return content;
    }

    private void enqueueFrame(byte[] content) {
        if (isClosed) {
            hasUnacknowledgedFrame = true;
            if (node.hasPower()) {
                closeAndNotifyPeer();
            }
        } else if (!isReset) {
            inboundFrames.add(content);
            scheduleArrival();
        }
    }

    private void closeAndNotifyPeer() {
        isClosed = true;
        inboundFrames.clear();
        network.connections.remove(this);
        if (peer != null && peer.isClosed) {
            network.connections.remove(peer);
        } else if (peer != null && !peer.isEndQueued) {
            peer.isEndQueued = true;
            peer.scheduleArrival();
        }
    }

    private void scheduleArrival() {
        lastArrivalNanos = Math.max(lastArrivalNanos, network.drawArrivalNanos() + node.getReceiveDelayNanos());
        network.simulation.scheduleAt(lastArrivalNanos, loop, arrivalTask);
    }

    private void handleArrival() {
        arrivedCount++;
        deliverFrames();
    }

    private void deliverFrames() {
        while (arrivedCount > 0
                && !isClosed
                && !isReset
                && handler != null
                && peer != null
                && !network.isBlocked(peer.node, node)
                && !network.blockedAddresses.contains(listenerAddress)) {
            arrivedCount--;
            byte[] content = inboundFrames.poll();
            if (content != null) {
                // A wrapped empty array would be a shared buffer without a reference count.
                ByteBuf frame = content.length == 0 ? Unpooled.buffer(0) : Unpooled.wrappedBuffer(content);
                handler.onFrame(frame);
                frame.release();
            } else if (isEndQueued) {
                reportClosure();
            }
        }
    }

    private void reportClosure() {
        if (!isClosed) {
            closeAndNotifyPeer();
            if (handler != null) {
                handler.onClosed();
            }
        }
    }
}
