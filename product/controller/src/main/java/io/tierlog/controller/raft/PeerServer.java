package io.tierlog.controller.raft;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Endpoint;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts calls on the Raft port, and runs each on a thread of its own, because Ratis's handlers block. */
final class PeerServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerServer.class);
    private static final int MAX_CONCURRENT_CALLS = 64;

    /** Answers one request; it may block. */
    interface Handler {
        PeerMessage handleRequest(PeerMessage request, String callerHost) throws IOException;
    }

    private final EventLoop loop;
    private final Handler handler;
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("raft-call-", 0).daemon().factory());
    private int activeCallCount;
    private boolean closed;

    PeerServer(EventLoop loop, Handler handler) {
        this.loop = loop;
        this.handler = handler;
    }

    void listen(Network network, Endpoint address) throws IOException {
        network.listen(address, List.of(new Network.Service(loop, Caller::new)));
    }

    @Override
    public void close() {
        loop.execute(() -> {
            closed = true;
            executor.shutdown();
        });
    }

    private PeerMessage computeReply(PeerMessage request, String callerHost) {
        try {
            return handler.handleRequest(request, callerHost);
        } catch (RefusalException e) {
            return new PeerMessage.Refusal(String.valueOf(e.getMessage()));
        } catch (IOException | RuntimeException e) {
            LOG.debug("Call {} failed", request.getClass().getSimpleName(), e);
            return new PeerMessage.Failure(Objects.requireNonNullElse(e.getMessage(), e.toString()));
        }
    }

    private final class Caller implements ConnectionHandler {
        private final Connection connection;
        private final String host;

        Caller(Connection connection) {
            this.connection = connection;
            this.host = connection.getRemoteHost();
        }

        @Override
        public void onFrame(ByteBuf frame) {
            PeerEnvelope request;
            try {
                request = PeerEnvelope.decodeFrame(frame);
            } catch (IOException e) {
                LOG.warn("Closing a connection to the Raft port: {}", e.getMessage());
                connection.close();
                return;
            }
            if (closed || activeCallCount >= MAX_CONCURRENT_CALLS) {
                sendReply(
                        request,
                        new PeerMessage.Failure(
                                closed
                                        ? "it is stopping"
                                        : "it has reached its limit of " + MAX_CONCURRENT_CALLS + " concurrent calls"));
                return;
            }
            activeCallCount++;
            executor.execute(() -> {
                PeerMessage reply = computeReply(request.message(), host);
                loop.execute(() -> {
                    activeCallCount--;
                    sendReply(request, reply);
                });
            });
        }

        @Override
        public void onClosed() {}

        private void sendReply(PeerEnvelope request, PeerMessage reply) {
            connection.sendEncoded(new PeerEnvelope(request.callId(), reply)::encodeFrame);
        }
    }
}
