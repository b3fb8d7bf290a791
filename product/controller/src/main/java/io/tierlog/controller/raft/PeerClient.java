package io.tierlog.controller.raft;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Endpoint;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.format.Release;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.HandshakeFailure;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.NodeRelease;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Calls the Raft ports of controllers, over one connection per address. Thread-safe; {@code loop} owns the state. */
final class PeerClient {

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final Duration reportTimeout;
    private final Map<Endpoint, PeerConnection> connections = new HashMap<>();
    private long nextCallId;

    /** Where each peer id has last answered a request for its report. */
    private final Map<String, Endpoint> observedAddresses = new ConcurrentHashMap<>();

    PeerClient(NodeEnvironment environment, EventLoop loop, Duration reportTimeout) {
        this.reportTimeout = reportTimeout;
        this.environment = environment;
        this.loop = loop;
    }

    /** Sends {@code request} and blocks until the reply arrives. */
    <R extends PeerMessage> R callPeer(Endpoint address, PeerMessage request, Class<R> replyType, Duration timeout)
            throws IOException {
        return awaitReply(address, startCall(address, request, timeout), replyType, timeout);
    }

    MemberReport fetchReport(Endpoint address) throws IOException {
        return callPeer(address, new PeerMessage.GetReport(), PeerMessage.Report.class, reportTimeout)
                .report();
    }

    /** Returns {@code member} with its present address. The log keeps the one that it had when it was added. */
    QuorumMember resolveAddress(QuorumMember member) {
        return new QuorumMember(member.peerId(), observedAddresses.getOrDefault(member.peerId(), member.raftAddress()));
    }

    /** Queries all {@code addresses} in parallel, and returns the reports of those that answer. */
    Map<Endpoint, MemberReport> fetchReports(Collection<Endpoint> addresses) throws InterruptedIOException {
        return fetchReports(addresses, new PeerMessage.GetReport());
    }

    Map<Endpoint, MemberReport> fetchReports(Collection<Endpoint> addresses, PeerMessage request)
            throws InterruptedIOException {
        Map<Endpoint, CompletableFuture<PeerMessage>> calls = new LinkedHashMap<>();
        addresses.forEach(address -> calls.computeIfAbsent(address, _ -> startCall(address, request, reportTimeout)));
        Map<Endpoint, MemberReport> reports = new LinkedHashMap<>();
        for (Map.Entry<Endpoint, CompletableFuture<PeerMessage>> call : calls.entrySet()) {
            if (awaitMessage(call.getValue(), reportTimeout) instanceof PeerMessage.Report(MemberReport report)) {
                reports.put(call.getKey(), report);
                observedAddresses.put(report.peerId(), call.getKey());
            }
        }
        return reports;
    }

    /** Completes with a null release if the voter does not answer at {@code address}. */
    CompletableFuture<NodeRelease> fetchRelease(int nodeId, Endpoint address) {
        return startCall(address, new PeerMessage.GetRelease(), reportTimeout)
                .thenApply(reply -> new NodeRelease(
                        NodeConfig.Role.CONTROLLER,
                        nodeId,
                        reply instanceof PeerMessage.ReleaseReply(Release release) ? release : null));
    }

    private CompletableFuture<PeerMessage> startCall(Endpoint address, PeerMessage request, Duration timeout) {
        CompletableFuture<PeerMessage> reply = new CompletableFuture<>();
        loop.execute(
                () -> connections.computeIfAbsent(address, PeerConnection::new).sendRequest(request, reply, timeout));
        return reply;
    }

    private static <R extends PeerMessage> R awaitReply(
            Endpoint address, CompletableFuture<PeerMessage> call, Class<R> replyType, Duration timeout)
            throws IOException {
        PeerMessage reply = awaitMessage(call, timeout);
        if (replyType.isInstance(reply)) {
            return replyType.cast(reply);
        }
        if (reply instanceof PeerMessage.Refusal(String message)) {
            throw new RefusalException("Controller at %s: %s".formatted(address, message));
        }
        throw new PeerCallException("Controller at %s: %s"
                .formatted(
                        address,
                        reply instanceof PeerMessage.Failure(String message)
                                ? message
                                : "unexpected reply " + reply.getClass().getSimpleName()));
    }

    private static PeerMessage awaitMessage(CompletableFuture<PeerMessage> call, Duration timeout)
            throws InterruptedIOException {
        try {
            // The loop enforces the timeout; this longer one matters only when the loop has stopped.
            return call.get(2 * timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while waiting for another controller");
        } catch (ExecutionException | TimeoutException e) {
            return new PeerMessage.Failure(e.toString());
        }
    }

    private record PendingCall(CompletableFuture<PeerMessage> reply, Timer timer) {}

    private final class PeerConnection implements ConnectionHandler {
        private final Endpoint address;
        private final Connection connection;
        private final Map<Long, PendingCall> pendingCalls = new HashMap<>();

        PeerConnection(Endpoint address) {
            this.address = address;
            this.connection = environment.network().connect(address, 0, loop, this);
        }

        void sendRequest(PeerMessage request, CompletableFuture<PeerMessage> reply, Duration timeout) {
            long callId = nextCallId++;
            Timer timer =
                    loop.schedule(timeout, () -> closeConnection("no reply within " + timeout.toMillis() + " ms"));
            pendingCalls.put(callId, new PendingCall(reply, timer));
            connection.sendEncoded(new PeerEnvelope(callId, request)::encodeFrame);
        }

        @Override
        public void onFrame(ByteBuf frame) {
            try {
                PeerEnvelope envelope = PeerEnvelope.decodeFrame(frame);
                PendingCall call = pendingCalls.remove(envelope.callId());
                if (call != null) {
                    call.timer().cancel();
                    call.reply().complete(envelope.message());
                }
            } catch (IOException e) {
                closeConnection(e.toString());
            }
        }

        @Override
        public void onClosed() {
            HandshakeFailure failure = connection.getHandshakeFailure();
            closeConnection(
                    failure == null
                            ? "the connection was refused or closed"
                            : failure.describeFailure(environment.release().levels()));
        }

        private void closeConnection(String reason) {
            connection.close();
            connections.remove(address, this);
            for (PendingCall call : pendingCalls.values()) {
                call.timer().cancel();
                call.reply().complete(new PeerMessage.Failure(reason));
            }
            pendingCalls.clear();
        }
    }
}
