package io.tierlog.coordinator;

import io.tierlog.coordinator.state.GroupTable;
import io.tierlog.coordinator.state.OffsetRequests;

/** The state of one partition to which a {@link GroupOperation} applies. */
record LoadedGroups(GroupTable table, OffsetRequests offsets) {}
