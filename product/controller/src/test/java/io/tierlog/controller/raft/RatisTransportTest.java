package io.tierlog.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Endpoint;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.junit.jupiter.api.Test;

class RatisTransportTest {
    private static final QuorumMember SELF = new QuorumMember("1-new", new Endpoint("127.0.0.1", 1));

    @Test
    void newMemberStartsVotingWithTheConfigurationThatNamesIt() throws IOException {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setInitializing(true)
                .addEntries(LogEntryProto.newBuilder()
                        .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                                .addPeers(SELF.toRaftPeer().getRaftPeerProto())));
        assertThat(deliverAppend(request, false).getInitializing()).isFalse();
    }

    @Test
    void heartbeatStartsElectionTimerOnlyOnVoter() throws IOException {
        AppendEntriesRequestProto.Builder heartbeat = AppendEntriesRequestProto.newBuilder();
        assertThat(deliverAppend(heartbeat, false).getInitializing()).isTrue();
        assertThat(deliverAppend(heartbeat, true).getInitializing()).isFalse();
    }

    /** Returns {@code request} as the Ratis server receives it. */
    private static AppendEntriesRequestProto deliverAppend(AppendEntriesRequestProto.Builder request, boolean isVoter)
            throws IOException {
        List<AppendEntriesRequestProto> receivedRequests = new ArrayList<>();
        RaftServerProtocol server = (RaftServerProtocol) Proxy.newProxyInstance(
                RaftServerProtocol.class.getClassLoader(),
                new Class<?>[] {RaftServerProtocol.class},
                (_, _, arguments) -> {
                    receivedRequests.add((AppendEntriesRequestProto) arguments[0]);
                    return AppendEntriesReplyProto.getDefaultInstance();
                });
        VoteGate gate = new VoteGate();
        gate.applyReports(List.of());
        new RatisTransport(null, SELF, Map.of(), null, gate, () -> "")
                .handleCall(
                        new PeerMessage.RaftCall(
                                PeerMessage.RaftMethod.APPEND_ENTRIES,
                                SELF.peerId(),
                                "",
                                request.build().toByteArray()),
                        server,
                        isVoter);
        return receivedRequests.getFirst();
    }
}
