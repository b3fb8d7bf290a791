package io.tierlog.server.status;

import io.tierlog.broker.control.ControllerStatus;
import io.tierlog.common.Units;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.DemotionCause;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.PartitionHealth;
import io.tierlog.metadata.wire.ReaderRegistration;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.status.ClusterStatus.Broker;
import io.tierlog.server.status.ClusterStatus.Problem;
import io.tierlog.server.status.ClusterStatus.Topic;
import io.tierlog.server.status.ClusterStatus.Usage;
import io.tierlog.tiering.TieringStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Derives the problems of a cluster from its state, the most severe first. */
final class HealthCheck {
    private static final int MAX_LISTED_PARTITION_COUNT = 5;
    private static final long UPLOAD_LAG_THRESHOLD_MS = 30_000;
    private static final long RECOVERY_POINT_THRESHOLD_MS = 10_000;

    private static final float DISK_PRESSURE_THRESHOLD = 0.5f;
    private static final double GROUP_USAGE_THRESHOLD = 0.5;

    private final List<Topic> topics;
    private final boolean controllerReachable;
    private final boolean hasDamage;
    private final List<Integer> awaitedBrokerIds;
    private final List<Problem> problems = new ArrayList<>();

    private HealthCheck(ClusterDescription cluster, List<Topic> topics, boolean hasDamage) {
        this.hasDamage = hasDamage;
        this.controllerReachable = cluster.controllerReachable();
        this.awaitedBrokerIds = cluster.brokers().stream()
                .filter(ClusterDescription.BrokerEntry::awaitedSinceRestore)
                .map(ClusterDescription.BrokerEntry::brokerId)
                .toList();
        this.topics = topics;
    }

    static List<Problem> findProblems(
            ClusterDescription cluster, List<Broker> brokers, Map<Integer, String> brokerErrors, List<Topic> topics) {
        boolean hasDamage = brokers.stream()
                .map(Broker::usage)
                .anyMatch(usage -> usage != null
                        && (usage.damagedSegmentCount() > 0
                                || !usage.tiering().damagedObjects().isEmpty()));
        HealthCheck check = new HealthCheck(cluster, topics, hasDamage);
        if (!cluster.controllerReachable()) {
            check.problems.add(new Problem(
                    "The controllers are unreachable or have no quorum, so this report may be outdated",
                    "Start the stopped controllers. Until then there is no failover and no upload is committed."));
        }
        check.checkPartitions(
                PartitionHealth.OFFLINE, "without a leader", "Start the brokers that hold their replicas.");
        check.checkPartitions(
                PartitionHealth.READ_ONLY,
                "read-only, because no running broker is proven to hold the whole tail",
                "Start the brokers with their original disks, and erase none. Otherwise run 'tierlog partition recover', which shows the surviving copies and keeps the longest.");
        check.checkPartitions(
                PartitionHealth.UNDER_MIN_ISR,
                "below min.insync.replicas, so writes are refused",
                "Start the stopped brokers. Writes resume when a follower has caught up.");
        check.checkPartitions(
                PartitionHealth.UNDER_REPLICATED,
                "under-replicated",
                "Start or replace the stopped brokers. A running follower rejoins by itself.");
        if (cluster.disabledDeletionCount() >= MetadataLimits.MAX_DISABLED_DELETION_COUNT / 2) {
            check.problems.add(new Problem(
                    "Object deletion is off since the restore, and %d deletions are queued; retention stops at %d"
                            .formatted(cluster.disabledDeletionCount(), MetadataLimits.MAX_DISABLED_DELETION_COUNT),
                    "Run 'tierlog verify', then 'tierlog enable-deletion'."));
        }
        long memberCount = cluster.controllers().stream()
                .filter(controller -> controller.state() == ControllerStatus.State.ACTIVE
                        || controller.state() == ControllerStatus.State.STANDBY)
                .count();
        boolean hasQuorum = cluster.controllerReachable()
                && memberCount > cluster.controllers().size() / 2;
        cluster.controllers().forEach(controller -> check.checkController(controller, hasQuorum));
        brokers.forEach(broker -> check.checkBroker(broker, brokerErrors.get(broker.brokerId())));
        cluster.readers().forEach(check::checkReader);
        return List.copyOf(check.problems);
    }

    private void checkPartitions(PartitionHealth health, String description, String action) {
        List<String> names = listPartitionNames(partition -> partition.getHealth() == health);
        if (!names.isEmpty()) {

            problems.add(new Problem(
                    "%d %s %s: %s"
                            .formatted(
                                    names.size(),
                                    names.size() == 1 ? "partition is" : "partitions are",
                                    description,
                                    formatExamples(names)),
                    action));
        }
    }

    private List<String> listPartitionNames(Predicate<ClusterStatus.Partition> condition) {
        return topics.stream()
                .sorted(Comparator.comparing(ClusterStatus.Topic::internal))
                .flatMap(topic -> topic.partitions().stream()
                        .filter(condition)
                        .map(partition ->
                                topic.name() + "-" + partition.metadata().index()))
                .toList();
    }

    private static String formatExamples(List<String> names) {
        return String.join(", ", names.subList(0, Math.min(names.size(), MAX_LISTED_PARTITION_COUNT)))
                + (names.size() > MAX_LISTED_PARTITION_COUNT ? ", ..." : "");
    }

    /**
     * Allows an empty directory only if every partition has a confirmed leader that answers, and no object or segment is known to be damaged.
     * A broker can hold records of a partition that it is no longer assigned to.
     */
    private String describeDiskAdvice(int brokerId) {
        if (!controllerReachable) {
            return " with its disk. Do not erase it: without the controllers, nothing proves that other brokers hold its records.";
        }
        List<String> names =
                listPartitionNames(partition -> partition.metadata().readOnly()
                        || partition.leaderReplica() == null
                        || !partition.metadata().damagedRanges().isEmpty());
        if (!names.isEmpty()) {
            return " with its disk. Do not erase it: it may hold the only copy of records of " + formatExamples(names)
                    + ".";
        }
        if (awaitedBrokerIds.contains(brokerId)) {
            return " with its disk. Do not erase it: it has not started since the restore, and may hold topics that the snapshot lacks.";
        }
        if (hasDamage) {
            return " with its disk. Do not erase it: it may hold the only copy of the records of a damaged object or segment.";
        }
        List<String> gapNames =
                listPartitionNames(partition -> !partition.metadata().gaps().isEmpty());
        return gapNames.isEmpty()
                ? "; an empty data directory is allowed."
                        + (listPartitionNames(partition ->
                                                partition.metadata().replicas().contains(brokerId))
                                        .isEmpty()
                                ? " It has no replica, so if it is gone, run 'tierlog broker unregister'."
                                : "")
                : ". Other brokers hold its served records, but its logs and retained/ may have the only copy of those in the gaps of "
                        + formatExamples(gapNames)
                        + ". Erase it only if you do not need them from 'tierlog partition export'.";
    }

    private void checkController(ControllerStatus controller, boolean hasQuorum) {
        String name = "The controller at " + controller.address();
        if (controller.state() == ControllerStatus.State.UNREACHABLE) {
            problems.add(new Problem(
                    name + " does not answer",
                    (hasQuorum
                                    ? "Start it again before you restart another controller; an empty data directory is allowed."
                                    : "Start it again with its disk. Do not erase it: a controller with an empty data directory can join only a running quorum.")
                            + " If it was removed, take it out of the brokers' controllers setting."));
        } else if (controller.state() == ControllerStatus.State.HALTED) {
            problems.add(new Problem(name + " has halted: " + controller.haltReason(), "See docs/controllers.md."));
        } else if (controller.state() == ControllerStatus.State.WAITING) {
            problems.add(
                    new Problem(
                            name + " is in no quorum: " + controller.problem(),
                            "Start the other controllers, and run 'tierlog controller list'. If all run and this lasts, check this controller's disk and network, and restart it. If one is lost for good, see docs/controllers.md."));
        } else if (controller.problem() != null) {
            problems.add(
                    new Problem(
                            name + " cannot use the store: " + controller.problem(),
                            "Check the controllers' store settings and credentials. Until then no snapshot is written, so a restore would lack recent topics, and no object is deleted."));
        }
    }

    private void checkBroker(Broker broker, @Nullable String error) {
        String name = "Broker " + broker.brokerId();
        Usage usage = broker.usage();
        if (usage == null) {
            problems.add(new Problem(
                    name
                            + (broker.status() == BrokerRegistration.Status.ACTIVE
                                    ? " does not answer at "
                                    : " is down at ")
                            + broker.address()
                            + (error == null ? "" : ": " + error),
                    "Check its process and its log, and start it again" + describeDiskAdvice(broker.brokerId())));
            return;
        }
        checkDemotion(name, broker.demotionCause());
        checkDamagedObjects(name, usage.tiering());
        checkDiskPressure(name, usage.tiering());
        checkStore(name, usage.tiering());
        checkUploadLag(name, usage);
        checkRecoveryPoint(name, usage.tiering());
        checkDamagedSegments(name, usage);
        checkGroupCapacity(name, usage);
    }

    private void checkReader(ReaderRegistration reader) {
        if (reader.storeFailure() != null) {
            problems.add(
                    new Problem(
                            "Reader %d cannot read from the store: %s"
                                    .formatted(reader.readerId(), reader.storeFailure()),
                            "Its clients wait. Check the store and the reader's credentials, run 'tierlog verify', or stop the reader so that the others take over."));
        }
    }

    private void checkDemotion(String name, @Nullable DemotionCause cause) {
        if (cause != null) {
            String reason = switch (cause) {
                case SLOW_DISK -> "its disk syncs far more slowly than those of its peers";
                case SLOW_NETWORK -> "its round trips are far longer than those of its peers";
                case PAUSES -> "its process pauses repeatedly";
            };
            problems.add(
                    new Problem(
                            name + " is demoted, because " + reason,
                            "Check or replace its machine. It leads and is in an ISR only where it is needed, and returns by itself when its probes are normal."));
        }
    }

    private void checkDamagedObjects(String name, TieringStatus tiering) {
        if (!tiering.damagedObjects().isEmpty()) {
            problems.add(
                    new Problem(
                            "%s found %d objects missing or corrupt, among them %s"
                                    .formatted(
                                            name,
                                            tiering.damagedObjects().size(),
                                            tiering.damagedObjects().getFirst()),
                            "The scrubber repairs them from local copies, and logs why it cannot. Then run 'tierlog verify', and restore the objects in the bucket, or give them up with 'tierlog partition discard'."));
        }
    }

    private void checkDiskPressure(String name, TieringStatus tiering) {
        if (tiering.diskFull()) {
            problems.add(
                    new Problem(
                            "%s stores no further records, because its disk is full: it holds %s, and %s are available to it"
                                    .formatted(
                                            name,
                                            Units.formatBytes(tiering.usedBytes()),
                                            Units.formatBytes(tiering.capacityBytes())),
                            "Free space on its volume, or restore the uploads. It leaves its ISRs, and rejoins them when it has space."));
        } else if (tiering.diskPressure() >= DISK_PRESSURE_THRESHOLD) {
            problems.add(
                    new Problem(
                            "%s is short of disk space: %s of %s are not uploaded"
                                    .formatted(
                                            name,
                                            Units.formatBytes(tiering.backlogBytes()),
                                            Units.formatBytes(tiering.capacityBytes())),
                            "Restore the uploads, or add disk space. Producers are throttled, then refused, until the backlog drains."));
        }
    }

    private void checkStore(String name, TieringStatus tiering) {
        if (tiering.storeFailing()) {
            problems.add(new Problem(
                    name + " cannot use the store: " + tiering.lastStoreError(),
                    "Requests are retried. If this lasts, check the store, the network and the broker's credentials."));
        }
    }

    private void checkUploadLag(String name, Usage usage) {
        if (usage.uploadLagMs() >= UPLOAD_LAG_THRESHOLD_MS) {
            problems.add(new Problem(
                    "%s is %s behind with uploads (%s)%s"
                            .formatted(
                                    name,
                                    Units.formatDuration(usage.uploadLagMs()),
                                    Units.formatBytes(usage.tiering().backlogBytes()),
                                    usage.timeUntilFullMs() < 0
                                            ? ""
                                            : ", and its disk is full in "
                                                    + Units.formatDuration(usage.timeUntilFullMs())),
                    "Check the store's errors and bandwidth. Nothing is deleted before its upload."));
        }
    }

    private void checkRecoveryPoint(String name, TieringStatus tiering) {
        if (tiering.recoveryPointMs() >= RECOVERY_POINT_THRESHOLD_MS) {
            problems.add(new Problem(
                    "%s has a recovery point of %s: the records that it has acknowledged since are not all in the bucket"
                            .formatted(name, Units.formatDuration(tiering.recoveryPointMs())),
                    "Check the store and the controllers. Until then, only the brokers' disks hold those records."));
        }
    }

    private void checkGroupCapacity(String name, Usage usage) {
        if (usage.groupUsageRatio() >= GROUP_USAGE_THRESHOLD) {
            problems.add(
                    new Problem(
                            "%s has used %d%% of its capacity for consumer groups"
                                    .formatted(name, Math.round(100 * usage.groupUsageRatio())),
                            "New groups cannot commit from 100% on. Delete unused groups with 'kafka-consumer-groups.sh --delete', or lower offsets.retention.ms."));
        }
    }

    private void checkDamagedSegments(String name, Usage usage) {
        if (usage.damagedSegmentCount() > 0) {
            problems.add(
                    new Problem(
                            "%s has %d damaged segments".formatted(name, usage.damagedSegmentCount()),
                            "They are never served, and are copied from another replica or evicted. Check the disk; the broker's log names the files."));
        }
    }
}
