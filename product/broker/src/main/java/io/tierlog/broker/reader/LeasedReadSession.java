package io.tierlog.broker.reader;

import io.netty.buffer.Unpooled;
import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.access.AccessControl;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/** A read session whose waiting fetch gets no record after the reader's lease has ended, or after users or ACLs have changed. */
record LeasedReadSession(ReadSession session, BooleanSupplier hasLease, Supplier<AccessControl> accessControl)
        implements ReadSession {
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
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    public void fetchRecords(FetchOptions options, Consumer<List<PartitionRead>> callback) {
        AccessControl initialAccess = accessControl.get();
        session.fetchRecords(
                options,
                reads -> callback.accept(
                        hasLease.getAsBoolean() && accessControl.get() == initialAccess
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
        if (!read.records().isReadable()) {
            return read;
        }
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
