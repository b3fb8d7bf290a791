package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.DemotionCause;
import io.tierlog.replication.leader.LastFollowerSampler;
import io.tierlog.simulation.client.SimulatedProducer;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.fault.Slowdown;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** The repetitions of a test use each {@link DemotionCause} in turn. */
class SimulatedDemotionTest extends SimulatedScenarioFixture {
    private DemotionCause cause;

    @BeforeEach
    void startLoad(RepetitionInfo repetition) {
        cause = DemotionCause.values()[repetition.getCurrentRepetition() % DemotionCause.values().length];
        startCluster();
        producer.startProducing(Duration.ofMillis(200));
        simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(1_000, 2_000)));
    }

    @RepeatedTest(9)
    void demotesASlowLeaderUntilItIsNormalAgain() {
        Slowdown slowdown = demoteBroker(leader);
        assertThat(getRegistration(leader).demotionCause()).isEqualTo(cause);
        assertNever("The slow broker rejoined the ISR", Duration.ofSeconds(90), () -> isIsrMember(leader));
        long endOffset = getSyncedOffset(firstFollower);
        simulation.runUntil(() -> getSyncedOffset(leader) >= endOffset, Duration.ofSeconds(10));

        slowdown.endSlowdown();
        simulation.runUntil(() -> getState().leaderId() == leader.getBrokerId(), Duration.ofSeconds(50));
        producer.stopProducing();
        verifyHistory();
    }

    @RepeatedTest(3)
    void doublesTheDurationOfASecondDemotion() {
        demoteBroker(firstFollower).endSlowdown();
        simulation.runUntil(() -> isIsrMember(firstFollower), Duration.ofSeconds(40));
        demoteBroker(firstFollower).endSlowdown();
        assertNever("The broker returned early", Duration.ofSeconds(58), () -> isIsrMember(firstFollower));
        simulation.runUntil(() -> isIsrMember(firstFollower), Duration.ofSeconds(15));
    }

    @RepeatedTest(6)
    void admitsTheDemotedBrokerWhenAnotherMemberFails(RepetitionInfo repetition) {
        demoteBroker(firstFollower);
        if (repetition.getCurrentRepetition() % 2 == 0) {
            secondFollower.getNode().crash();
        } else {
            stallWal(secondFollower);
        }
        simulation.runUntil(() -> isIsrMember(firstFollower) && !isIsrMember(secondFollower), Duration.ofSeconds(2));
        new SimulatedProducer(cluster, history, true).produceBatches(3);
        assertNever(
                "The ISR lost its minimum size",
                Duration.ofSeconds(20),
                () -> getState().isr().size() < 2);
    }

    @RepeatedTest(3)
    void demotesNoSecondBroker() {
        demoteBroker(firstFollower).endSlowdown();
        Slowdown.startSlowdown(simulation, secondFollower.getNode(), cause);
        simulation.runUntil(() -> getRegistration(secondFollower).isDemoted(), Duration.ofSeconds(60));
        assertThat(getRegistration(firstFollower).isDemoted()).isFalse();
    }

    @RepeatedTest(3)
    void demotesNoBrokerWhileAllAreSlow() {
        cluster.getBrokers().forEach(broker -> Slowdown.startSlowdown(simulation, broker.getNode(), cause));
        assertNever("A broker was demoted", Duration.ofSeconds(60), this::hasDemotedBroker);
    }

    @RepeatedTest(3)
    void demotesALeaderOnlyAfterItsFanOutHasEnded() {
        long endNanos = simulation.getNowNanos() + Duration.ofSeconds(20).toNanos();
        // The simulator has no Kafka listener. This one sends a byte per nanosecond.
        long startNanos = simulation.getNowNanos();
        leader.getNode()
                .getEnvironment()
                .metrics()
                .registerCounter(
                        "client_sent_bytes_total", "", () -> Math.min(simulation.getNowNanos(), endNanos) - startNanos);
        Slowdown.startSlowdown(simulation, leader.getNode(), cause);

        assertNever("The loaded leader was demoted", Duration.ofSeconds(20), this::hasDemotedBroker);

        simulation.runUntil(() -> getRegistration(leader).isDemoted(), Duration.ofSeconds(30));
    }

    @RepeatedTest(6)
    void demotesNoBrokerThatIsSlowForLessThanASecond() {
        Slowdown slowdown = Slowdown.startSlowdown(simulation, leader.getNode(), cause);
        simulation.runFor(Duration.ofMillis(900));
        slowdown.endSlowdown();
        assertNever("A broker was demoted", Duration.ofSeconds(10), this::hasDemotedBroker);
    }

    @RepeatedTest(3)
    void attributesSlowCommitsToTheSlowFollower() {
        long fastNanos = sumWaitNanos(secondFollower);
        long slowNanos = sumWaitNanos(firstFollower);

        demoteBroker(firstFollower);

        assertThat(sumWaitNanos(firstFollower) - slowNanos)
                .isGreaterThan(2 * (sumWaitNanos(secondFollower) - fastNanos));
    }

    private long sumWaitNanos(SimulatedBroker follower) {
        return leader.getNode().getEnvironment().metrics().getHistograms().stream()
                .filter(metric -> (metric.name() + metric.formatLabels())
                        .equals(LastFollowerSampler.formatSeriesName(follower.getBrokerId())))
                .mapToLong(metric -> metric.histogram().getSumNanos())
                .sum();
    }

    private Slowdown demoteBroker(SimulatedBroker broker) {
        Slowdown slowdown = Slowdown.startSlowdown(simulation, broker.getNode(), cause);
        simulation.runUntil(
                () -> getRegistration(broker).isDemoted() && !isIsrMember(broker), Duration.ofMillis(4_500));
        return slowdown;
    }

    private boolean hasDemotedBroker() {
        return cluster.getImage().brokers().values().stream().anyMatch(BrokerRegistration::isDemoted);
    }

    private BrokerRegistration getRegistration(SimulatedBroker broker) {
        return cluster.getImage().getBroker(broker.getBrokerId());
    }
}
