package io.tierlog.metadata.wire;

import io.tierlog.metadata.MetadataPosition;
import java.util.UUID;

/** Identifies one entry among those of all clusters and generations; see {@link LogEntry#leadershipId}. */
public record AppliedPosition(UUID clusterId, int generation, MetadataPosition position, long leadershipId) {}
