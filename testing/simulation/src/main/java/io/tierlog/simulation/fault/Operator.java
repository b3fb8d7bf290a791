package io.tierlog.simulation.fault;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.client.InvariantChecker;
import io.tierlog.simulation.client.Workload;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import io.tierlog.storage.Quarantine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The steps of {@code docs/disasters.md}. */
public final class Operator {
    private static final Logger LOG = LoggerFactory.getLogger(Operator.class);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final InvariantChecker checker;

    public Operator(SimulatedCluster cluster, InvariantChecker checker) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.checker = checker;
    }

    /** Sends {@code partition recover} once; {@code withoutUnreachableReplicas} is the further confirmation. */
    public CompletableFuture<?> sendRecovery(PartitionId partitionId, boolean withoutUnreachableReplicas) {
        LOG.info("Recovering partition={} withoutUnreachableReplicas={}", partitionId, withoutUnreachableReplicas);
        if (withoutUnreachableReplicas) {
            checker.getSurvivalCheck().acceptUnreachableCopies(partitionId);
        }
        return cluster.sendToController(new ControllerRequest.RecoverPartition(
                        partitionId,
                        withoutUnreachableReplicas
                                ? List.copyOf(cluster.getImage().brokers().keySet())
                                : List.of(),
                        /* provenOnly= */ false,
                        /* keepUnproven= */ !checker.getSurvivalCheck().requireProvenRecovery(partitionId),
                        /* skipUnreadable= */ false))
                .whenComplete((result, failure) ->
                        LOG.info("The recovery gave {}", failure == null ? result : failure.toString()));
    }

    /** Cuts the power of every node, destroys the controllers' disks and runs {@code restore}. It starts no node. */
    public void restoreControllers() {
        LOG.info("Restoring the controllers");
        simulation.getNodes().forEach(SimulatedNode::losePower);
        cluster.getControllers().restoreFromBucket();
        checker.acceptRestore();
    }

    /** Deletes {@code quarantine/} on every broker of a healthy cluster. After a later loss of records, no broker would. */
    public void deleteQuarantines() {
        for (SimulatedBroker broker : cluster.getBrokers()) {
            try {
                new Quarantine(broker.getNode().getDisk().getFileAccess(), SimulatedBroker.DATA_DIRECTORY)
                        .deleteFiles();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Creates and purges a topic, so that the next topic named {@code topicName} begins above offset 0. No fault may be active. */
    public void retireTopicName(String topicName) {
        UUID topicId = cluster.createTopic(topicName, 1, Map.of()).getFirst().topicId();
        simulation.await(cluster.sendToController(new ControllerRequest.DeleteTopic(topicId)));
        repeatUntil(
                "the purge of topic=" + topicName,
                () -> cluster.getImage().getTopic(topicId) == null,
                () -> DeletionChanges.sendPurge(cluster, topicId));
        simulation.await(cluster.sendToController(new ControllerRequest.ConfirmSnapshot()));
    }

    /** Runs until the partitions that the workload has requested exist, so that no request adds one later. */
    public void finishPartitionCreation(Workload workload) {
        repeatUntil("the requested partitions", workload::hasRequestedPartitions, workload::createRequestedPartitions);
        workload.stopAddingPartitions();
    }

    /** Runs {@code command} about once a second until {@code isDone} holds, and undoes drains, which may arrive late. */
    public void repeatUntil(String goal, BooleanSupplier isDone, Supplier<CompletableFuture<?>> command) {
        long deadlineNanos = simulation.getNowNanos() + Duration.ofMinutes(2).toNanos();
        while (!isDone.getAsBoolean()) {
            if (simulation.getNowNanos() > deadlineNanos) {
                throw new AssertionError("The operator's commands did not achieve " + goal);
            }
            cluster.getImage().brokers().values().stream()
                    .filter(BrokerRegistration::drained)
                    .forEach(broker ->
                            cluster.sendToController(new ControllerRequest.SetBrokerDrained(broker.brokerId(), false)));
            CompletableFuture<?> result = command.get();
            simulation.runUntil(result::isDone);
            simulation.tryRunUntil(isDone, Duration.ofSeconds(1));
        }
    }
}
