package io.tierlog.replication.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tierlog.common.Endpoint;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.DemotionCause;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.storage.SharedBlock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Broker 1 leads in {@link #EPOCH}; brokers 2 and 3 follow; {@code min.insync.replicas} is 2. */
class CommitStateTest {
    private static final int EPOCH = 7;
    private static final long BROKER_EPOCH = 11;
    private static final long REMOTE_END_OFFSET = 4;
    private static final long LOG_END_OFFSET = 100;
    private static final int STALL_CHECKS = 3;

    private final Map<Integer, BrokerRegistration.Status> statuses = new HashMap<>();
    private boolean shardBusy = true;
    private final FollowerWarmUp warmUp = new FollowerWarmUp(() -> shardBusy);
    private final FollowerStalls stalls = new FollowerStalls(STALL_CHECKS);
    private CommitState commitState;
    private List<Integer> replicas = List.of(1, 2, 3);
    private long registeredEpoch = BROKER_EPOCH;
    private int partitionEpoch;
    private int minIsrSize = 2;
    private int demotedBrokerId = -1;

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            the slowest member limits the commit            | 1 2 3 | 7 | 50 | 40 | 30 | 10 | 30
            the leader's own sync limits it too             | 1 2 3 | 7 | 20 | 40 | 30 | 10 | 20
            a follower outside the ISR does not             | 1 2   | 7 | 50 | 40 | 15 | 10 | 40
            a member without the epoch marker prevents it   | 1 2 3 | 7 | 50 | 40 | -1 | 10 | -1
            the leader must have synced its epoch marker    | 1 2 3 | 6 | 50 | 40 | 30 | 10 | -1
            an ISR below the minimum commits nothing        | 1     | 7 | 50 | 50 | 50 | 10 | -1
            the epoch marker commits without new records    | 1 2 3 | 7 | 10 | 10 | 10 | 10 | 10
            """)
    void commitsWhatEveryMemberHasSynced(
            String rule,
            String isr,
            int syncedEpoch,
            long leaderOffset,
            long secondOffset,
            long thirdOffset,
            long highWatermark,
            long expectedOffset) {
        startEpoch(isr, false);
        subscribeFollower(2, secondOffset);
        subscribeFollower(3, thirdOffset);

        assertThat(commitState.advanceHighWatermark(new LogPosition(syncedEpoch, leaderOffset), highWatermark))
                .as(rule)
                .isEqualTo(expectedOffset);
        assertThat(commitState.isEpochMarkerCommitted()).isEqualTo(expectedOffset != CommitState.NO_COMMIT);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a follower at the high watermark joins     | 10 | ACTIVE   | 11 | 1 2 3
            one below it does not                      |  9 | ACTIVE   | 11 |
            nor one without the epoch marker           | -1 | ACTIVE   | 11 |
            nor a fenced one                           | 10 | FENCED   | 11 |
            nor a stopping one                         | 10 | STOPPING | 11 |
            nor the link of an earlier start           | 10 | ACTIVE   | 10 |
            """)
    void admitsOnlyCompleteAndActiveFollowers(
            String rule,
            long syncedOffset,
            BrokerRegistration.Status status,
            long linkBrokerEpoch,
            String expectedIsr) {
        startEpoch("1 2", false);
        subscribeFollower(2, 10);
        subscribeFollower(3, syncedOffset).brokerEpoch = linkBrokerEpoch;
        statuses.put(3, status);

        assertThat(proposeIsr(10)).as(rule).isEqualTo(expectedIsr);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a short lag is tolerated                       | 1 2 3 |   5 |
            a lagging member is removed                    | 1 2 3 |   6 | 1 3
            it is kept while the minimum depends on it     | 1 2   | 100 |
            but not indefinitely                           | 1 2   | 101 | 1
            """)
    void removesALaggingMember(String rule, String isr, int tickCount, String expectedIsr) {
        startEpoch(isr, false);
        subscribeFollower(2, 10);
        if (isr.contains("3")) {
            subscribeFollower(3, 50);
        }
        runTicks(tickCount, 50);

        assertThat(proposeIsr(10)).as(rule).isEqualTo(expectedIsr);
    }

    @Test
    void waitsForARemovedMemberUntilTheMetadataShowsItsRemoval() {
        startEpoch("1 2 3", false);
        subscribeFollower(2, 50);
        subscribeFollower(3, 10);
        assertThat(commitUpTo(50, 0)).isEqualTo(10);
        runTicks(6, 50);
        assertThat(proposeIsr(10)).isEqualTo("1 2");
        runTicks(1, 50);

        assertThat(proposeIsr(10)).as("a second open proposal").isNull();
        assertThat(commitUpTo(50, 10)).isEqualTo(CommitState.NO_COMMIT);
        commitIsr("1 2");
        assertThat(commitUpTo(50, 10)).isEqualTo(50);
    }

    @Test
    void waitsForAProposedMemberUntilTheMetadataShowsItsRefusal() {
        startEpoch("1 2", false);
        subscribeFollower(2, 50);
        subscribeFollower(3, 10);
        assertThat(proposeIsr(10)).isEqualTo("1 2 3");

        assertThat(commitUpTo(50, 0)).isEqualTo(10);
        commitIsr("1 2");
        assertThat(commitUpTo(50, 10)).isEqualTo(50);
    }

    @Test
    void doesNotCountAProposedMemberTowardTheMinimum() {
        startEpoch("1", false);
        subscribeFollower(2, 50);
        assertThat(proposeIsr(10)).isEqualTo("1 2");

        assertThat(commitUpTo(50, 10)).isEqualTo(CommitState.NO_COMMIT);
    }

    @Test
    void appliesAProposedHigherMinimumAtOnce() {
        startEpoch("1 2", false);
        subscribeFollower(2, 50);
        commitState.updateMetadata(createState("1 2", false, EPOCH), 3, REMOTE_END_OFFSET);
        assertThat(proposeIsr(10)).isEqualTo("1 2");

        assertThat(commitUpTo(50, 10)).isEqualTo(CommitState.NO_COMMIT);
    }

    @Test
    void staysAtTheRemoteEndWhileThePartitionCountsAsFullyUploaded() {
        startEpoch("1 2", true);
        subscribeFollower(2, 50);
        assertThat(commitUpTo(50, 0)).isEqualTo(REMOTE_END_OFFSET);
        assertThat(commitState
                        .proposeChanges(LOG_END_OFFSET, REMOTE_END_OFFSET)
                        .request()
                        .fullyUploadedOffset())
                .isEqualTo(-1);

        commitIsr("1 2");

        assertThat(commitUpTo(50, REMOTE_END_OFFSET)).isEqualTo(50);
    }

    @Test
    void confirmsAProbeOnlyWithTheEpochMarkerAndEveryMember() {
        startEpoch("1 2 3", false);
        subscribeFollower(2, 10).answeredProbe = 9;
        subscribeFollower(3, 10).answeredProbe = 5;
        assertThat(commitState.getConfirmedProbe(9)).isZero();

        commitUpTo(10, 10);

        assertThat(commitState.getConfirmedProbe(9)).isEqualTo(5);
    }

    @Test
    void doesNotSuspectTheLeaderOnceTheUnreachableMembersRemovalIsProposed() {
        startEpoch("1 2 3", false);
        subscribeFollower(2, 50);
        LogPosition synced = new LogPosition(EPOCH, 50);
        assertThat(commitState.isLeaderSuspect(synced, 10)).isTrue();

        runTicks(10, 50);
        assertThat(proposeIsr(10)).isEqualTo("1 2");

        assertThat(commitState.isLeaderSuspect(synced, 10)).isFalse();
    }

    @Test
    void rejectsInputsThatViolateItsInvariants() {
        startEpoch("1 2 3", false);
        commitIsr("1 2");

        assertThatIllegalStateException().isThrownBy(() -> commitUpTo(9, 10));
        assertThatIllegalStateException().isThrownBy(() -> commitIsr("2 3"));
        assertThatIllegalStateException().isThrownBy(() -> commitIsr("1 4"));
        assertThatIllegalStateException()
                .isThrownBy(
                        () -> commitState.updateMetadata(createState("1 2", false, EPOCH + 1), 2, REMOTE_END_OFFSET));
        partitionEpoch = -1;
        assertThatIllegalStateException().isThrownBy(() -> commitIsr("1 2"));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a follower that the others have overtaken leaves | 1 2 3 | 2 | 50 | 50 | 10 | 1 2
            not if the other follower is as far behind       | 1 2 3 | 2 | 50 | 10 | 10 |
            nor if the leader's own sync is                  | 1 2 3 | 2 | 10 | 50 | 10 |
            nor if the minimum needs it                      | 1 2 3 | 3 | 50 | 50 | 10 |
            nor if it is the only second copy                | 1 3   | 1 | 50 | -1 | 10 |
            a follower that has just stalled replaces it     | 1 3   | 2 | 50 | 50 | 10 | 1 2
            """)
    void removesAStalledFollower(
            String rule,
            String isr,
            int minIsrSize,
            long leaderOffset,
            long secondOffset,
            long thirdOffset,
            String expectedIsr) {
        this.minIsrSize = minIsrSize;
        startEpoch(isr, false);
        subscribeFollower(2, 10);
        subscribeFollower(3, 10);
        assertThat(commitUpTo(10, 10)).isEqualTo(10);
        stalls.onTick(1);
        if (!isr.contains("2")) {
            stalls.recordLag(commitState.findFollower(2), 10, Integer.MAX_VALUE / 2);
            stalls.updateStalls();
        }
        commitState.findFollower(2).setSyncedOffset(secondOffset);
        commitState.findFollower(3).setSyncedOffset(thirdOffset);

        runChecks(STALL_CHECKS, leaderOffset);
        assertThat(proposeIsr(10)).isNull();
        runChecks(STALL_CHECKS + 1, leaderOffset);

        assertThat(proposeIsr(10)).as(rule).isEqualTo(expectedIsr);
        assertThat(commitUpTo(leaderOffset, 10))
                .as("before the change is committed")
                .isEqualTo(CommitState.NO_COMMIT);
    }

    @Test
    void admitsNoFollowerBeforeItHasAnsweredTheProbe() {
        startEpoch("1 2", false);
        subscribeFollower(2, 10);
        FakeLink link = subscribeFollower(3, 10);
        commitState.findFollower(3).setAdmissionProbe(5);
        link.answeredProbe = 4;
        assertThat(proposeIsr(10)).isNull();

        link.answeredProbe = 5;
        assertThat(proposeIsr(10)).isEqualTo("1 2 3");
    }

    private void runChecks(int checkCount, long leaderSyncedOffset) {
        IntStream.range(0, checkCount).forEach(_ -> commitState.measureOvertaking(leaderSyncedOffset));
    }

    private void startEpoch(String isr, boolean fullyUploaded) {
        commitState = new CommitState(
                new PartitionId(new UUID(1, 1), 0),
                this::createRegistration,
                warmUp,
                stalls,
                createState(isr, fullyUploaded, EPOCH),
                minIsrSize,
                REMOTE_END_OFFSET);
    }

    private void commitIsr(String isr) {
        partitionEpoch++;
        commitState.updateMetadata(createState(isr, false, EPOCH), 2, REMOTE_END_OFFSET);
    }

    private FakeLink subscribeFollower(int brokerId, long syncedOffset) {
        FakeLink link = new FakeLink();
        commitState.findFollower(brokerId).setLink(link);
        commitState.findFollower(brokerId).setSyncedOffset(syncedOffset);
        return link;
    }

    private long commitUpTo(long leaderSyncedOffset, long highWatermark) {
        return commitState.advanceHighWatermark(new LogPosition(EPOCH, leaderSyncedOffset), highWatermark);
    }

    private void runTicks(int tickCount, long leaderSyncedOffset) {
        IntStream.range(0, tickCount).forEach(_ -> commitState.onTick(leaderSyncedOffset, 0));
    }

    /** Returns the ISR of a new proposal, or null. */
    private String proposeIsr(long highWatermark) {
        CommitState.Proposal proposal = commitState.proposeChanges(LOG_END_OFFSET, highWatermark);
        return proposal == null
                ? null
                : proposal.request().isr().stream()
                        .map(member -> "" + member.brokerId())
                        .collect(Collectors.joining(" "));
    }

    @ParameterizedTest
    @CsvSource({"false, 5", "true, 30"})
    void keepsALaggingFollowerLongerWhileItSyncs(boolean syncing, int expectedTickCount) {
        startEpoch("1 2 3", false);
        subscribeFollower(2, 50);
        subscribeFollower(3, 10);
        ((FakeLink) commitState.findFollower(3).getLink()).syncing = syncing;
        for (int tick = 0; tick < expectedTickCount; tick++) {
            commitState.onTick(50, 0);
            assertThat(commitState.proposeChanges(LOG_END_OFFSET, 10)).isNull();
        }
        commitState.onTick(50, 0);
        assertThat(commitState.proposeChanges(LOG_END_OFFSET, 10).removedFollowerIds())
                .containsExactly(3);
    }

    @ParameterizedTest
    @CsvSource({"1 2, false", "1, true"})
    void admitsADemotedFollowerOnlyBelowTheMinimum(String isr, boolean expectedAdmission) {
        demotedBrokerId = 3;
        startEpoch(isr, false);
        subscribeFollower(3, 10);
        assertThat(commitState.isCandidate(commitState.findFollower(3))).isEqualTo(expectedAdmission);
    }

    @ParameterizedTest
    @CsvSource({"1 2, true, false", "1 2, false, true", "1, true, true"})
    void defersARestartedFollowerOnlyOnABusyShardWithTheMinimumIsr(
            String isr, boolean busy, boolean expectedAdmission) {
        shardBusy = busy;
        restartThirdBroker(isr);
        assertThat(commitState.isCandidate(commitState.findFollower(3))).isEqualTo(expectedAdmission);
    }

    @Test
    void admitsARestartedFollowerAfterItsWarmUp() {
        restartThirdBroker("1 2");
        for (int tick = 0; tick < FollowerWarmUp.DURATION_TICKS; tick++) {
            assertThat(proposeIsr(10)).isNull();
            warmUp.onTick(List.of(createRegistration(3)));
        }
        assertThat(proposeIsr(10)).isEqualTo("1 2 3");
    }

    @ParameterizedTest
    @CsvSource({"3, 1, false, true", "1, 1, false, false", "3, 0, false, false", "3, 1, true, false"})
    void admitsARestartedFollowerToOneActivePartitionThatPrefersIt(
            int preferredId, int recordsPerTick, boolean hasOtherCanary, boolean expectedAdmission) {
        replicas = List.of(preferredId, 2, 4 - preferredId);
        restartThirdBroker("1 2");
        assertThat(commitState.isCandidate(commitState.findFollower(3))).isFalse();
        if (hasOtherCanary) {
            warmUp.offerCanary(3, new PartitionId(new UUID(1, 1), 1));
        }
        for (int tick = 0; tick < 20; tick++) {
            long syncedOffset = 10L + (long) tick * recordsPerTick;
            Stream.of(commitState.getFollowers()).forEach(follower -> follower.setSyncedOffset(syncedOffset));
            commitState.onTick(syncedOffset, 0);
        }
        assertThat(commitState.isCandidate(commitState.findFollower(3))).isEqualTo(expectedAdmission);
    }

    private void restartThirdBroker(String isr) {
        registeredEpoch = BROKER_EPOCH - 1;
        warmUp.onTick(List.of(createRegistration(3)));
        registeredEpoch = BROKER_EPOCH;
        startEpoch(isr, false);
        if (isr.contains("2")) {
            subscribeFollower(2, 10);
        }
        subscribeFollower(3, 10);
    }

    private BrokerRegistration createRegistration(int brokerId) {
        Endpoint address = new Endpoint("broker-" + brokerId, 1);
        UUID id = new UUID(0, brokerId);
        return new BrokerRegistration(
                brokerId,
                registeredEpoch,
                id,
                id,
                address,
                address,
                address,
                null,
                1,
                statuses.getOrDefault(brokerId, BrokerRegistration.Status.ACTIVE),
                false,
                brokerId == demotedBrokerId ? DemotionCause.SLOW_DISK : null,
                0);
    }

    private PartitionState createState(String isr, boolean fullyUploaded, int leaderEpoch) {
        return new PartitionState(
                replicas,
                Pattern.compile(" ").splitAsStream(isr).map(Integer::valueOf).toList(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                1,
                leaderEpoch,
                partitionEpoch,
                minIsrSize,
                false,
                fullyUploaded,
                LogPosition.NO_EPOCH,
                0,
                List.of(),
                null,
                ReadAhead.INITIAL,
                false);
    }

    static final class FakeLink implements FollowerLink {
        long brokerEpoch = BROKER_EPOCH;
        long answeredProbe;
        boolean syncing;

        @Override
        public boolean isSyncing() {
            return syncing;
        }

        @Override
        public long getBrokerEpoch() {
            return brokerEpoch;
        }

        @Override
        public long getAnsweredProbe() {
            return answeredProbe;
        }

        @Override
        public float getDiskPressure() {
            return 0;
        }

        @Override
        public boolean isSilent() {
            return false;
        }

        @Override
        public void offerEntries() {}

        @Override
        public void offerBlock(SharedBlock block) {}

        @Override
        public void onLeaderSynced() {}

        @Override
        public void offerHighWatermark() {}

        @Override
        public void requestProbe() {}

        @Override
        public void revokeSubscription() {}

        @Override
        public void endSubscription(boolean disconnected) {}
    }
}
