package io.tierlog.simulation.client;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.coordinator.state.CommitSender;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.check.SurvivalCheck;
import io.tierlog.simulation.cluster.ClientConnection;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Commits increasing offsets for one group, reads them back from any coordinator, and checks that none is lost. */
public final class SimulatedCommitter {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final SurvivalCheck survivalCheck;
    private final PartitionId offsetsPartition;
    private final String topicName;
    private final String groupId;
    /** The commits without an acknowledgement, each of which may be applied at any later time. */
    private final NavigableSet<Long> unansweredOffsets = new TreeSet<>();

    private long sentOffset = -1;
    private long acknowledgedOffset = -1;
    /** The partition's {@link SurvivalCheck#getLossCount} when {@code acknowledgedOffset} was sent. */
    private int acknowledgedLossCount;

    private int metadataLength = 200;
    private int maxIntervalMs = 150;
    private long verifiedCount;
    private boolean running;

    public SimulatedCommitter(
            SimulatedCluster cluster,
            InvariantChecker checker,
            PartitionId offsetsPartition,
            String topicName,
            String groupId) {
        this.survivalCheck = checker.getSurvivalCheck();
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.offsetsPartition = offsetsPartition;
        this.topicName = topicName;
        this.groupId = groupId;
    }

    public void startCommitting() {
        running = true;
        scheduleRequest();
    }

    /** Sets the size of each commit's metadata, and the longest time between two requests. */
    public void setLoad(int newMetadataLength, int newMaxIntervalMs) {
        metadataLength = newMetadataLength;
        maxIntervalMs = newMaxIntervalMs;
    }

    /** Runs until a commit that is sent after this call is acknowledged. */
    public void awaitCommit() {
        long previousOffset = sentOffset;
        simulation.runUntil(() -> acknowledgedOffset > previousOffset);
    }

    /** Runs until one more read has been checked, and stops. */
    public void verifyAndStop() {
        long previousCount = verifiedCount;
        simulation.runUntil(() -> verifiedCount > previousCount + 1);
        running = false;
    }

    private void scheduleRequest() {
        simulation.schedule(Duration.ofMillis(simulation.getRandom().nextInt(1, maxIntervalMs)), () -> {
            if (running) {
                ClientConnection connection = cluster.connectToLeader(offsetsPartition);
                GroupCoordinator coordinator =
                        cluster.getBroker(connection.getBrokerId()).getCoordinator();
                CompletableFuture<?> call = simulation.getRandom().nextBoolean()
                        ? commitOffset(connection, coordinator)
                        : fetchOffset(connection, coordinator);
                call.whenComplete((result, failure) -> scheduleRequest());
            }
        });
    }

    private CompletableFuture<?> commitOffset(ClientConnection connection, GroupCoordinator coordinator) {
        long offset = ++sentOffset;
        unansweredOffsets.add(offset);
        int lossCount = survivalCheck.getLossCount(offsetsPartition);
        OffsetCommitRequestData request = new OffsetCommitRequestData()
                .setGroupId(groupId)
                .setGenerationIdOrMemberEpoch(-1)
                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName(topicName)
                        .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                .setCommittedOffset(offset)
                                .setCommittedMetadata("m".repeat(metadataLength))))));
        SimulatedBroker broker = cluster.getBroker(connection.getBrokerId());
        long sendNanos = cluster.getSimulation().getNowNanos();
        return connection
                .callBroker(
                        _ -> coordinator.commitOffsets(
                                request,
                                new CommitSender("committer", null, broker.convertToMonotonicNanos(sendNanos))),
                        TIMEOUT)
                .thenAccept(response -> {
                    if (response.topics().getFirst().partitions().getFirst().errorCode() == Errors.NONE.code()) {
                        unansweredOffsets.remove(offset);
                        acknowledgedOffset = offset;
                        acknowledgedLossCount = lossCount;
                    }
                });
    }

    private CompletableFuture<?> fetchOffset(ClientConnection connection, GroupCoordinator coordinator) {
        OffsetFetchRequestData.OffsetFetchRequestGroup request = new OffsetFetchRequestData.OffsetFetchRequestGroup()
                .setGroupId(groupId)
                .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopics()
                        .setName(topicName)
                        .setPartitionIndexes(List.of(0))));
        return connection
                .callBroker(service -> coordinator.fetchOffsets(request), TIMEOUT)
                .thenAccept(response -> simulation.schedule(Duration.ZERO, () -> checkResponse(response)));
    }

    private void checkResponse(OffsetFetchResponseData.OffsetFetchResponseGroup response) {
        if (response.errorCode() != Errors.NONE.code()) {
            return;
        }
        long offset = response.topics().getFirst().partitions().getFirst().committedOffset();
        boolean mayBeLost = acknowledgedLossCount != survivalCheck.getLossCount(offsetsPartition);
        if (offset != acknowledgedOffset
                && !unansweredOffsets.contains(offset)
                && !(mayBeLost && offset < acknowledgedOffset)) {
            throw new AssertionError("groupId=%s has committedOffset=%d, but acknowledgedOffset=%d"
                    .formatted(groupId, offset, acknowledgedOffset));
        }
        verifiedCount++;
    }
}
