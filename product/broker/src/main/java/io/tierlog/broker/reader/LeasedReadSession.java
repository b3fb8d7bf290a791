package io.tierlog.broker.reader;

import io.netty.buffer.Unpooled;
import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/** A read session that returns no record after the reader's lease has ended, even to a fetch that began before. */
record LeasedReadSession(ReadSession session, BooleanSupplier hasLease) implements ReadSession {
    /** A reader's metadata has no leader epochs, so one that the client has kept from the brokers is not checked. */
    @Override
    public void updatePartition(
            PartitionId partitionId, long fetchOffset, int leaderEpoch, int lastFetchedEpoch, int maxBytes) {
        session.updatePartition(partitionId, fetchOffset, LogPosition.NO_EPOCH, lastFetchedEpoch, maxBytes);
    }

    @Override
    public void removePartition(PartitionId partitionId) {
        session.removePartition(partitionId);
    }

    @Override
    public void fetchRecords(FetchOptions options, Consumer<List<PartitionRead>> callback) {
        session.fetchRecords(
                options,
                reads -> callback.accept(
                        hasLease.getAsBoolean()
                                ? reads
                                : reads.stream()
                                        .map(LeasedReadSession::refuseRead)
                                        .toList()));
    }

    @Override
    public void close() {
        session.close();
    }

    private static PartitionRead refuseRead(PartitionRead read) {
        read.records().release();
        return new PartitionRead(
                read.partitionId(),
                Errors.NOT_LEADER_OR_FOLLOWER,
                -1,
                -1,
                Unpooled.EMPTY_BUFFER,
                null,
                -1,
                -1,
                List.of());
    }
}
