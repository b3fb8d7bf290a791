package io.tierlog.broker.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.access.AccessControl;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeasedReadSessionTest {
    private final ByteBuf records = Unpooled.buffer().writeLong(7);
    private final List<ReadSession.PartitionRead> reads = new ArrayList<>();
    private final WaitingSession waitingSession = new WaitingSession();
    private boolean hasLease = true;
    private AccessControl accessControl = AccessControl.EMPTY;

    @BeforeEach
    void startFetch() {
        new LeasedReadSession(waitingSession, () -> hasLease, () -> accessControl)
                .fetchRecords(new ReadSession.FetchOptions(1, 100, 60_000, false, ""), reads::addAll);
    }

    @Test
    void returnsRecordsUnderTheLease() {
        assertThat(completeFetch().records().readableBytes()).isEqualTo(Long.BYTES);
    }

    @Test
    void dropsRecordsAfterTheLease() {
        hasLease = false;
        assertRefusal(completeFetch());
    }

    @Test
    void dropsRecordsAfterAChangeOfAccess() {
        accessControl = new AccessControl(accessControl.credentials(), accessControl.acls(), accessControl.quotas(), 0);
        assertRefusal(completeFetch());
    }

    private ReadSession.PartitionRead completeFetch() {
        waitingSession.callback.accept(List.of(new ReadSession.PartitionRead(
                new PartitionId(new UUID(1, 2), 0), Errors.NONE, 1, 0, records, null, -1, 1, List.of())));
        return reads.getFirst();
    }

    private void assertRefusal(ReadSession.PartitionRead read) {
        assertThat(read.error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(read.records().readableBytes()).isZero();
        assertThat(records.refCnt()).isZero();
    }

    private static final class WaitingSession implements ReadSession {
        Consumer<List<PartitionRead>> callback = _ -> {};

        @Override
        public void updatePartition(
                PartitionId partitionId, long fetchOffset, int leaderEpoch, int lastFetchedEpoch, int maxBytes) {}

        @Override
        public void removePartition(PartitionId partitionId) {}

        @Override
        public void fetchRecords(FetchOptions options, Consumer<List<PartitionRead>> newCallback) {
            callback = newCallback;
        }

        @Override
        public void close() {}
    }
}
