package io.tierlog.simulation.fault;

import io.tierlog.common.io.Timer;
import io.tierlog.metadata.Hold;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.client.InvariantChecker;
import io.tierlog.simulation.client.Workload;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends undeletes, purges, holds and topic deletions without waiting. Any of them may be refused, or arrive late. */
public final class DeletionChanges {
    private static final Requester OPERATOR = new Requester("User:operator", "192.0.2.1");
    private static final Duration UNDELETE_INTERVAL = Duration.ofSeconds(1);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final InvariantChecker checker;
    private final Workload workload;
    private final FaultTimer timer;
    private final Set<Hold> activeHolds = new HashSet<>();

    /** A late purge, or the end of a short delay, would remove the workload's topic, so a seed either deletes it or purges. */
    private final boolean deletesTopic;

    private final List<CompletableFuture<?>> holdCreations = new ArrayList<>();
    private int holdCount;
    private @Nullable Timer undeleteTimer;

    DeletionChanges(SimulatedCluster cluster, InvariantChecker checker, Workload workload, FaultTimer timer) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.checker = checker;
        this.workload = workload;
        this.timer = timer;
        this.deletesTopic = cluster.getControllers().getDeletionDelay().toDays() > 0
                && workload.getCommitters().isEmpty();
    }

    /** The check of deletions recognizes a purge by its event in the audit log. */
    public static CompletableFuture<?> sendPurge(SimulatedCluster cluster, UUID topicId) {
        return cluster.sendToController(new ControllerRequest.PurgeTopic(topicId).withRequester(OPERATOR));
    }

    void undeleteTopic() {
        cluster.sendToController(new ControllerRequest.UndeleteTopic(workload.getTopicId(), Workload.TOPIC_NAME)
                .withRequester(OPERATOR));
    }

    void purgeTopic() {
        if (!deletesTopic) {
            sendPurge(cluster, workload.getTopicId());
        }
    }

    /** From now on the topic is undeleted whenever it is deleted, which a restore can cause too. */
    void deleteTopic() {
        if (deletesTopic) {
            cluster.sendToController(new ControllerRequest.DeleteTopic(workload.getTopicId()).withRequester(OPERATOR));
            if (undeleteTimer == null) {
                scheduleUndelete();
            }
        }
    }

    /** Creates a hold like {@code hold create}. Half of the holds stay until {@link #endChanges}, and so through incidents. */
    void createHold() {
        UUID topicId = workload.getTopicId();
        long latestOffset = checker.getHistory(cluster.chooseElement(workload.getPartitions()))
                .getReportedLatestOffset();
        Hold hold = new Hold(
                "hold-" + holdCount++, "", List.of(), simulation.getRandom().nextLong(latestOffset + 20));
        int generation = cluster.getImage().generation();
        activeHolds.add(hold);
        CompletableFuture<?> creation =
                cluster.sendToController(new ControllerRequest.CreateHold(topicId, hold).withRequester(OPERATOR));
        holdCreations.add(creation);
        creation.thenCompose(_ -> cluster.sendToController(new ControllerRequest.ConfirmSnapshot()))
                .thenRun(() -> {
                    if (activeHolds.contains(hold) && cluster.getImage().generation() == generation) {
                        checker.getDeletionCheck().confirmHold(topicId, hold);
                    }
                });
        if (simulation.getRandom().nextBoolean()) {
            timer.runLater(() -> deleteHold(hold));
        }
    }

    /** Runs until the topic is visible and has no hold. No fault may be active. */
    void endChanges() {
        simulation.runUntil(() -> holdCreations.stream().allMatch(CompletableFuture::isDone));
        Operator operator = new Operator(cluster, checker);
        operator.repeatUntil(
                "a topic without holds",
                () -> getTopic().holds().isEmpty(),
                () -> deleteHold(getTopic().holds().getFirst()));
        if (undeleteTimer != null) {
            simulation.runFor(UNDELETE_INTERVAL);
            simulation.runUntil(() -> !getTopic().isDeleted());
            undeleteTimer.cancel();
        }
    }

    private CompletableFuture<?> deleteHold(Hold hold) {
        activeHolds.remove(hold);
        checker.getDeletionCheck().allowHoldDeletion(hold);
        return cluster.sendToController(new ControllerRequest.DeleteHold(hold.name()).withRequester(OPERATOR));
    }

    private void scheduleUndelete() {
        undeleteTimer = simulation.schedule(UNDELETE_INTERVAL, () -> {
            Topic topic = cluster.getImage().getTopic(workload.getTopicId());
            if (topic != null && topic.isDeleted()) {
                undeleteTopic();
            }
            scheduleUndelete();
        });
    }

    private Topic getTopic() {
        return Objects.requireNonNull(cluster.getImage().getTopic(workload.getTopicId()));
    }
}
