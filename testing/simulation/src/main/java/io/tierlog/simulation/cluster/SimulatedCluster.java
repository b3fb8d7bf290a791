package io.tierlog.simulation.cluster;

import io.tierlog.broker.Broker;
import io.tierlog.broker.LogService;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;

/** The production controllers and brokers of one cluster, on the simulated machines of one seed. */
public final class SimulatedCluster {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(6);

    private final Simulation simulation;
    private final SimulatedControllers controllers;
    private final List<SimulatedBroker> brokers = new ArrayList<>();

    /** Creates the machines; nothing runs before {@link #startAllNodes}. */
    public SimulatedCluster(long seed, int brokerCount) {
        this.simulation = new Simulation(seed);
        simulation.getObjectStore().getBucket().setMinimumPartBytes(2048);
        simulation.getObjectStore().setCallTimeout(Duration.ofSeconds(2));
        simulation.getObjectStore().setLateApplyDelay(Duration.ZERO, Duration.ofSeconds(5));
        this.controllers = new SimulatedControllers(simulation);
        for (int brokerId = 1; brokerId <= brokerCount; brokerId++) {
            brokers.add(new SimulatedBroker(simulation, brokerId, controllers.getAddresses()));
        }
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public SimulatedControllers getControllers() {
        return controllers;
    }

    public List<SimulatedBroker> getBrokers() {
        return Collections.unmodifiableList(brokers);
    }

    public SimulatedBroker getBroker(int brokerId) {
        return brokers.get(brokerId - 1);
    }

    /** Returns the state that the committed metadata log builds. */
    public MetadataImage getImage() {
        return controllers.getCommittedImage();
    }

    public Partition getPartition(PartitionId partitionId) {
        return Objects.requireNonNull(getImage().getPartition(partitionId));
    }

    /** Returns a random element of a list that is not empty. */
    public <T> T chooseElement(List<T> elements) {
        return elements.get(simulation.getRandom().nextInt(elements.size()));
    }

    /** Starts every stopped node, without waiting for it. */
    public void startAllNodes() {
        controllers.startControllers();
        brokers.forEach(SimulatedBroker::startBroker);
    }

    /** Runs until every broker is active in its current process and every partition has its full ISR. */
    public void waitUntilHealthy() {
        simulation.runUntil(this::isHealthy);
    }

    /** Returns whether every broker is active in its current process and every partition has its full ISR. */
    public boolean isHealthy() {
        MetadataImage image = getImage();
        return brokers.stream().allMatch(broker -> broker.findReadyBroker() != null)
                && image.brokers().values().stream()
                        .allMatch(broker -> broker.status() == BrokerRegistration.Status.ACTIVE)
                && image.topics().values().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .map(Partition::state)
                        .allMatch(state -> state.hasWritableLeader()
                                && state.isr().size() == state.replicas().size()
                                && state.removingReplicas().isEmpty());
    }

    /** Creates a topic with three replicas and returns its partitions. */
    public List<PartitionId> createTopic(String name, int partitionCount, Map<String, String> settings) {
        while (getImage().getTopic(name) == null) {
            CompletableFuture<?> creation = sendToController(new ControllerRequest.CreateTopic(
                    name, partitionCount, 3, List.of(), new TreeMap<>(settings), false));
            simulation.runUntil(creation::isDone);
            if (creation.isCompletedExceptionally()
                    && creation.exceptionNow() instanceof RequestException refusal
                    && refusal.getError() != Errors.TOPIC_ALREADY_EXISTS) {
                throw refusal;
            }
        }
        UUID topicId = Objects.requireNonNull(getImage().getTopic(name)).topicId();
        return IntStream.range(0, partitionCount)
                .mapToObj(index -> new PartitionId(topicId, index))
                .toList();
    }

    /** Sends {@code request} through a random broker, as an administrator's client does. */
    public <R> CompletableFuture<R> sendToController(ControllerRequest<R> request) {
        return sendToController(chooseElement(brokers), request);
    }

    public <R> CompletableFuture<R> sendToController(SimulatedBroker gateway, ControllerRequest<R> request) {
        Broker broker = gateway.findReadyBroker();
        return connectToBroker(gateway.getBrokerId())
                .callBroker(
                        service -> Objects.requireNonNull(broker)
                                .getControllerClient()
                                .sendRequest(request),
                        request.getTraits().barrier().mayAwaitFencedBrokers()
                                ? CALL_TIMEOUT.plus(ControllerRequest.ISOLATION_TIMEOUT)
                                : CALL_TIMEOUT);
    }

    /** Calls the broker that a client with possibly stale metadata takes for the leader. */
    public <T> CompletableFuture<T> callLeader(
            PartitionId partitionId, Function<LogService, CompletableFuture<T>> request) {
        return connectToLeader(partitionId).callBroker(request, CALL_TIMEOUT);
    }

    /** Repeats {@link #callLeader} until it succeeds, and returns its result. */
    public <T> T awaitLeaderCall(PartitionId partitionId, Function<LogService, CompletableFuture<T>> request) {
        long deadlineNanos = simulation.getNowNanos() + Simulation.DEFAULT_TIMEOUT.toNanos();
        while (true) {
            CompletableFuture<T> result = callLeader(partitionId, request);
            simulation.runUntil(result::isDone);
            if (!result.isCompletedExceptionally()) {
                return result.resultNow();
            }
            if (simulation.getNowNanos() > deadlineNanos) {
                throw new AssertionError(
                        "The call for partition=%s keeps failing".formatted(partitionId), result.exceptionNow());
            }
            simulation.runFor(Duration.ofMillis(100));
        }
    }

    /** Runs until every committed record of the partition is uploaded. */
    public void flushPartition(PartitionId partitionId, boolean stopWrites) {
        awaitLeaderCall(
                partitionId,
                service ->
                        service.flushPartition(partitionId, stopWrites, 5_000).thenApply(ignored -> true));
    }

    public ClientConnection connectToBroker(int brokerId) {
        return new ClientConnection(simulation, getBroker(brokerId));
    }

    /** Connects to the leader that the image of a random broker names. */
    public ClientConnection connectToLeader(PartitionId partitionId) {
        SimulatedBroker informant = chooseElement(brokers);
        Broker broker = informant.findReadyBroker();
        Partition partition = (broker == null
                        ? getImage()
                        : broker.getLogServices().getFirst().getImage())
                .getPartition(partitionId);
        boolean hasLeader = partition != null && partition.state().leaderId() != PartitionState.NO_LEADER;
        return connectToBroker(
                hasLeader ? Objects.requireNonNull(partition).state().leaderId() : informant.getBrokerId());
    }
}
