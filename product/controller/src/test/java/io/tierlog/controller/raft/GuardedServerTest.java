package io.tierlog.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.junit.jupiter.api.Test;

class GuardedServerTest {
    private static final AppendEntriesRequestProto HEARTBEAT =
            AppendEntriesRequestProto.newBuilder().setLeaderCommit(9).build();
    private static final AppendEntriesRequestProto FIRST_APPEND = HEARTBEAT.toBuilder()
            .addEntries(LogEntryProto.newBuilder().setTerm(1).setIndex(0))
            .build();

    private final List<Object> receivedRequests = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> callArrival = new CompletableFuture<>();
    private volatile CompletableFuture<Void> replyPermission = CompletableFuture.completedFuture(null);
    private volatile long syncedIndex;
    private final GuardedServer server = new GuardedServer(
            (RaftServerProtocol) Proxy.newProxyInstance(
                    RaftServerProtocol.class.getClassLoader(),
                    new Class<?>[] {RaftServerProtocol.class},
                    (_, _, arguments) -> {
                        receivedRequests.add(arguments[0]);
                        callArrival.complete(null);
                        replyPermission.join();
                        return AppendEntriesReplyProto.newBuilder()
                                .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
                                .build();
                    }),
            () -> syncedIndex);

    @Test
    void commitsOnlyTheEntriesThatARequestWithoutAPreviousEntryHas() throws IOException {
        server.appendEntries(HEARTBEAT);
        server.appendEntries(FIRST_APPEND);

        assertThat(receivedRequests)
                .extracting(request -> ((AppendEntriesRequestProto) request).getLeaderCommit())
                .containsExactly(-1L, 0L);
    }

    @Test
    void acknowledgesNoUnsyncedEntry() {
        syncedIndex = -1;

        assertThatThrownBy(() -> server.appendEntries(FIRST_APPEND)).hasMessageContaining("has not synced");
    }

    @Test
    void grantsNoVoteDuringAnAppend() throws Exception {
        replyPermission = new CompletableFuture<>();
        FutureTask<AppendEntriesReplyProto> append = new FutureTask<>(() -> server.appendEntries(FIRST_APPEND));
        Thread.startVirtualThread(append);
        callArrival.join();

        assertThatThrownBy(() -> server.requestVote(RequestVoteRequestProto.getDefaultInstance()))
                .hasMessageContaining("earlier Raft call");

        replyPermission.complete(null);
        append.get();
        assertThat(receivedRequests).hasSize(1);
    }
}
