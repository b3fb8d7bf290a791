package io.tierlog.simulation.fault;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** A long or severe failure with its own recovery, during which the {@link FaultKind}s go on. */
public enum Incident {
    NONE,
    /** Several disks are erased at once. */
    LOST_DISKS,
    /** Several brokers start with empty directories, and later with their intact disks. */
    UNMOUNTED_DISKS,
    /** Several brokers return with old copies of their disks, or with empty ones. */
    OLD_DISKS,
    /** The operator recovers the partitions without some intact disks, which return afterwards. */
    LATE_DISKS,
    /** Every controller and some broker disks are lost, often just after replicas have moved. */
    RESTORE,
    /** The operator recovers a partition whose replicas are cut off from the controllers and still accept writes. */
    ISOLATED_REPLICAS,
    /** The store is down while acks=all writes, acks=1 writes and offset commits exceed the brokers' small disks. */
    FULL_DISKS,
    /** One link, or every link to one replication port, stays down, and each partition must accept writes meanwhile. */
    LOST_LINK,
    /** Every disk returns to a moment of a store and controller outage, after which consumers have read further records. */
    LOST_READ_AHEAD;

    /** The incidents that may follow a {@linkplain #isDiskDisaster disk disaster} in the same seed, whatever its settings. */
    public static final List<Incident> DISK_DISASTERS =
            List.of(LOST_DISKS, UNMOUNTED_DISKS, OLD_DISKS, LATE_DISKS, RESTORE);

    /** Returns whether several disks, or those of the controllers, are lost or rolled back. */
    public boolean isDiskDisaster() {
        return this == LOST_READ_AHEAD || DISK_DISASTERS.contains(this);
    }

    /** Returns what a seed draws from without {@code --incidents}: half of the seeds have no incident. */
    public static List<Incident> getDefaultIncidents() {
        return Stream.concat(Stream.of(values()), Collections.nCopies(values().length - 2, NONE).stream())
                .toList();
    }
}
