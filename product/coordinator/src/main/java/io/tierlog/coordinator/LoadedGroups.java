package io.tierlog.coordinator;

import io.tierlog.coordinator.log.StateLog;
import io.tierlog.coordinator.participant.TransactionParticipant;
import io.tierlog.coordinator.state.GroupTable;
import io.tierlog.coordinator.state.OffsetRequests;
import io.tierlog.coordinator.transaction.TransactionCoordinator;
import io.tierlog.coordinator.transaction.TransactionTable;

/** The state of one partition to which a {@link GroupOperation} applies. */
record LoadedGroups(
        GroupTable table,
        OffsetRequests offsets,
        TransactionTable transactionalIds,
        TransactionCoordinator transactions,
        TransactionParticipant participant,
        StateLog log) {}
