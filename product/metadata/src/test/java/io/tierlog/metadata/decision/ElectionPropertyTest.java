package io.tierlog.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.BeginUpload;
import io.tierlog.metadata.rpc.ControllerRequest.CommitSegment;
import io.tierlog.metadata.rpc.ControllerRequest.ReassignPartition;
import io.tierlog.metadata.rpc.ControllerRequest.RecoverPartition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.pcollections.TreePMap;

/** Drives one partition through random faults, with a model of each replica's log, and checks every leader. */
class ElectionPropertyTest {
    private static final int SEED_COUNT = 150;
    private static final int STEP_COUNT = 400;
    private static final int BROKER_COUNT = 5;

    /** The design tolerates either kind of disk fault. Reassignments and other minimums accompany erasures. */
    enum DiskFault {
        ERASURES,
        ONE_ROLLBACK
    }

    private record ModelRecord(int epoch, long value) {}

    /** A log as its last epoch marker epoch, its end offset and its records by offset. */
    private record ModelLog(int epoch, long endOffset, TreePMap<Long, ModelRecord> records) {
        static final ModelLog EMPTY = new ModelLog(LogPosition.NO_EPOCH, 0, TreePMap.empty());
    }

    @ParameterizedTest
    @EnumSource
    void everyLeaderHoldsEveryCommittedRecord(DiskFault fault) {
        long commitCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Model model = new Model(seed, fault);
            assertThatCode(model::runSteps).as("seed %d", seed).doesNotThrowAnyException();
            commitCount += model.committedRecords.size();
        }
        assertThat(commitCount).isGreaterThan(10L * SEED_COUNT);
    }

    private static final class Model {
        private final TestCluster cluster = new TestCluster(BROKER_COUNT);
        private final PartitionId partition = cluster.createPartition(1, 2, 3);
        private final Map<Integer, ModelLog> logs = new HashMap<>();
        private final Map<Integer, List<ModelLog>> oldLogs = new HashMap<>();
        private final NavigableMap<Long, ModelRecord> committedRecords = new TreeMap<>();
        private final Random random;
        private final DiskFault fault;
        private int checkedEpoch = -1;
        private long nextValue;
        private boolean hasRolledBack;

        Model(int seed, DiskFault fault) {
            random = new Random(seed);
            this.fault = fault;
        }

        void runSteps() {
            for (int step = 0; step < STEP_COUNT; step++) {
                PartitionState before = getState();
                applyMetadata();
                cluster.silentBrokers.clear();
                random.ints(random.nextInt(3), 1, BROKER_COUNT + 1).forEach(cluster.silentBrokers::add);
                runStep(1 + random.nextInt(BROKER_COUNT));
                checkState(before, getState());
            }
            assertThat(MetadataCodec.decodeSnapshot(MetadataCodec.encodeSnapshot(cluster.image)))
                    .isEqualTo(cluster.image);
            checkConvergence();
        }

        private void runStep(int brokerId) {
            int choice = random.nextInt(100);
            if (choice < 6) {
                cluster.setStatus(Status.FENCED, brokerId);
            } else if (choice < 16) {
                cluster.setStatus(Status.ACTIVE, brokerId);
            } else if (choice < 26) {
                cluster.restartBrokers(brokerId);
            } else if (choice < 30) {
                injectDiskFault(brokerId);
            } else if (choice < 33) {
                cluster.runOperation(entry -> entry.electWithoutUnavailableReplicas(_ -> true));
                cluster.runOperation(entry -> entry.balanceLeaders(Map.of(), 1, false));
                cluster.runOperation(
                        entry -> entry.confirmSnapshot(cluster.image.position().index()));
            } else if (choice < 36 && fault == DiskFault.ERASURES) {
                changeReplication();
            } else if (getState().hasWritableLeader()) {
                runLeaderStep(brokerId);
            } else if (choice < 42 && fault == DiskFault.ERASURES) {
                recoverPartition();
            } else {
                reportLog(brokerId);
            }
        }

        private void runLeaderStep(int brokerId) {
            PartitionState state = getState();
            ModelLog log = getLog(state.leaderId());
            Set<Integer> isr = new TreeSet<>(state.isr());
            long remoteEndOffset = cluster.getRemoteLog(partition).endOffset();
            int choice = random.nextInt(20);
            if (choice < 6) {
                setLog(
                        state.leaderId(),
                        new ModelLog(
                                log.epoch(),
                                log.endOffset() + 1,
                                log.records().plus(log.endOffset(), new ModelRecord(log.epoch(), nextValue++))));
                state.isr().stream()
                        .filter(_ -> random.nextInt(4) > 0)
                        .forEach(member -> setLog(member, getLog(state.leaderId())));
            } else if (choice < 16 && state.replicas().contains(brokerId) && cluster.image.isBrokerActive(brokerId)) {
                setLog(brokerId, log);
                isr.add(brokerId);
                proposeIsr(isr);
            } else if (choice == 16 && brokerId != state.leaderId()) {
                isr.remove(brokerId);
                proposeIsr(isr);
            } else if (choice >= 18) {
                if (committedRecords.ceilingKey(remoteEndOffset) != null) {
                    uploadCommittedRecords(remoteEndOffset);
                }
                if (choice == 19) {
                    cluster.markFullyUploaded(partition);
                }
            }
        }

        private void uploadCommittedRecords(long startOffset) {
            uploadSegment(
                    startOffset,
                    committedRecords.lastKey() + 1,
                    committedRecords.lastEntry().getValue().epoch());
        }

        private void uploadSegment(long startOffset, long endOffset, int dataEpoch) {
            RemoteSegment segment = new RemoteSegment(
                    cluster.createId(),
                    getState().leaderEpoch(),
                    startOffset,
                    endOffset,
                    dataEpoch,
                    100,
                    0,
                    0,
                    50,
                    10,
                    0);
            cluster.sendRequest(new BeginUpload(partition, segment.toUpload()));
            cluster.sendRequest(new CommitSegment(partition, segment));
        }

        private void proposeIsr(Set<Integer> isr) {
            int minIsrSize = getState()
                    .getEffectiveMinIsrSize(
                            cluster.image.getTopic(partition.topicId()).config());
            cluster.sendRequest(cluster.createProposal(partition, List.copyOf(isr), minIsrSize, -1));
        }

        private void injectDiskFault(int brokerId) {
            List<ModelLog> history = oldLogs.getOrDefault(brokerId, List.of());
            if (fault == DiskFault.ERASURES) {
                setLog(brokerId, ModelLog.EMPTY);
                cluster.eraseBrokers(brokerId);
            } else if (!hasRolledBack && history.size() > 10) {
                hasRolledBack = true;
                setLog(brokerId, history.get(random.nextInt(history.size())));
                cluster.restartBrokers(brokerId);
            }
        }

        private void changeReplication() {
            List<Integer> brokerIds = new ArrayList<>(cluster.image.brokers().keySet());
            Collections.shuffle(brokerIds, random);
            switch (random.nextInt(3)) {
                case 0 ->
                    cluster.changeSetting(partition, "min.insync.replicas", Integer.toString(1 + random.nextInt(3)));
                case 1 ->
                    cluster.sendRequest(new ReassignPartition(partition, brokerIds.subList(0, 1 + random.nextInt(4))));
                default -> sendOptionalRequest(new ReassignPartition(partition, null));
            }
            brokerIds.stream()
                    .filter(brokerId -> getState().hasWritableLeader()
                            && !getState().replicas().contains(brokerId))
                    .forEach(logs::remove);
        }

        private void recoverPartition() {
            for (int brokerId : getState().replicas()) {
                reportLog(brokerId);
            }
            sendOptionalRequest(new RecoverPartition(
                            partition, List.copyOf(cluster.image.brokers().keySet()), false))
                    .ifPresent(gap -> {
                        if (getState().recovery() != null) {
                            uploadRecoveredLog(getLog(getState().leaderId()));
                        }
                        committedRecords
                                .subMap(gap.startOffset(), gap.endOffset())
                                .clear();
                    });
        }

        private void uploadRecoveredLog(ModelLog log) {
            long startOffset = cluster.getRemoteLog(partition).endOffset();
            uploadSegment(
                    startOffset,
                    log.endOffset(),
                    Math.max(
                            log.epoch(),
                            cluster.getRemoteLog(partition).getEndPosition().epoch()));
            assertThat(cluster.getRemoteLog(partition).gaps().getLast().startOffset())
                    .isEqualTo(log.endOffset());
        }

        private <R> Optional<R> sendOptionalRequest(ControllerRequest<R> request) {
            PartitionState before = getState();
            try {
                return Optional.of(cluster.sendRequest(request));
            } catch (RequestException refusal) {
                assertThat(getState()).as("after %s", refusal).isEqualTo(before);
                return Optional.empty();
            }
        }

        private void reportLog(int brokerId) {
            cluster.reportLog(
                    partition,
                    brokerId,
                    getLog(brokerId).epoch(),
                    getLog(brokerId).endOffset());
        }

        /** Does what the leader does: it begins its epoch, and advances the high watermark. */
        private void applyMetadata() {
            PartitionState state = getState();
            if (!state.hasWritableLeader()) {
                return;
            }
            long remoteEndOffset = cluster.getRemoteLog(partition).endOffset();
            if (checkedEpoch != state.leaderEpoch()) {
                checkedEpoch = state.leaderEpoch();
                ModelLog log = getLog(state.leaderId());
                boolean isReset = log.epoch() < state.resetEpoch();
                setLog(
                        state.leaderId(),
                        new ModelLog(
                                state.leaderEpoch(),
                                isReset ? remoteEndOffset : log.endOffset(),
                                isReset ? TreePMap.empty() : log.records()));
            }
            ModelLog log = getLog(state.leaderId());
            assertThat(log.endOffset()).isGreaterThanOrEqualTo(remoteEndOffset);
            assertThat(log.records()).containsAllEntriesOf(committedRecords.tailMap(remoteEndOffset));
            if (!state.fullyUploaded()
                    && state.isr().size() >= state.minIsrSize()
                    && state.isr().stream().allMatch(member -> getLog(member).epoch() == state.leaderEpoch())) {
                long highWatermark = state.isr().stream()
                        .mapToLong(member -> getLog(member).endOffset())
                        .min()
                        .orElseThrow();
                committedRecords.putAll(log.records().headMap(highWatermark));
            }
        }

        private void checkState(PartitionState before, PartitionState state) {
            assertThat(state.isr())
                    .allMatch(cluster.image::isBrokerActive)
                    .noneMatch(state.eligibleReplicas()::contains);
            assertThat(state.isr()).isSubsetOf(state.replicas());
            assertThat(state.eligibleReplicas()).isSubsetOf(state.replicas());
            assertThat(state.restartedReplicas()).isSubsetOf(state.eligibleReplicas());
            assertThat(
                            state.hasWritableLeader()
                                    ? state.isr().contains(state.leaderId())
                                    : state.isr().isEmpty())
                    .isTrue();
            assertThat(state.isr().size() < state.minIsrSize()
                            || state.eligibleReplicas().isEmpty())
                    .isTrue();
            if (state.leaderId() != before.leaderId() || state.readOnly() != before.readOnly()) {
                assertThat(state.leaderEpoch()).isGreaterThan(before.leaderEpoch());
            }
            if (!state.equals(before)) {
                assertThat(state.partitionEpoch()).isGreaterThan(before.partitionEpoch());
            }
        }

        /** With every broker running, the partition gets a writable leader; only erasures may need a recovery. */
        private void checkConvergence() {
            applyMetadata();
            for (int round = 0; round < 2; round++) {
                for (int brokerId = 1; brokerId <= BROKER_COUNT; brokerId++) {
                    cluster.setStatus(Status.ACTIVE, brokerId);
                    reportLog(brokerId);
                }
            }
            if (fault == DiskFault.ERASURES && getState().eligibleReplicas().isEmpty()) {
                recoverPartition();
                cluster.runOperation(entry -> entry.confirmSnapshot(Long.MAX_VALUE));
            }
            assertThat(getState()).matches(PartitionState::hasWritableLeader);
            applyMetadata();
        }

        private ModelLog getLog(int brokerId) {
            return logs.getOrDefault(brokerId, ModelLog.EMPTY);
        }

        private void setLog(int brokerId, ModelLog log) {
            oldLogs.computeIfAbsent(brokerId, _ -> new ArrayList<>()).add(getLog(brokerId));
            logs.put(brokerId, log);
        }

        private PartitionState getState() {
            return cluster.getState(partition);
        }
    }
}
