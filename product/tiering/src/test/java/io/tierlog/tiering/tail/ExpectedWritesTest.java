package io.tierlog.tiering.tail;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All times are virtual. */
class ExpectedWritesTest {
    private final Simulation simulation = new Simulation(1);
    private final NodeEnvironment environment = simulation.createNode("broker").start();
    private final EventLoop loop = environment.threads().createEventLoop("shard");
    private final ExpectedWrites writes = new ExpectedWrites(environment.clock(), loop);
    private CompletableFuture<Boolean> arrival;

    @Test
    void waitsUntilEverySuccessorIsCommitted() {
        runStep(2, this::acknowledgeRequest);
        runStep(2, this::acknowledgeRequest);
        startWait();
        runStep(2, writes::onSuccessorCommitted);
        assertThat(arrival).isNotDone();

        // A successor that is expected only now belongs to the next object.
        runStep(1, this::acknowledgeRequest);
        runStep(1, writes::onSuccessorCommitted);

        assertThat(arrival).isCompletedWithValue(true);
    }

    @Test
    void doesNotWaitWithoutARecentAcknowledgementOrAfterItsSuccessor() {
        assertThat(startWait()).isFalse();
        runStep(1, this::acknowledgeRequest);
        runStep(1, writes::onSuccessorCommitted);
        assertThat(startWait()).isFalse();
        runStep(20, this::acknowledgeRequest);
        assertThat(startWait()).isFalse();
    }

    @Test
    void forgetsASuccessorThatNeverCame() {
        runStep(20, this::acknowledgeRequest);
        runStep(1, this::acknowledgeRequest);
        startWait();

        runStep(1, writes::onSuccessorCommitted);

        assertThat(arrival).isCompletedWithValue(true);
    }

    @Test
    void endsTheWaitAtTheTimeoutAndRarelyWaitsForADistantProducer() {
        int waitCount = 0;
        for (int index = 0; index < 1_000; index++) {
            runStep(1, this::acknowledgeRequest);
            boolean isWaiting = startWait();
            simulation.runFor(Duration.ofNanos(ExpectedWrites.TIMEOUT_NANOS));
            if (isWaiting) {
                assertThat(arrival).isCompletedWithValue(false);
                waitCount++;
            }
            runStep(1, writes::onSuccessorCommitted);
        }

        assertThat(waitCount).isBetween(10, 30);
    }

    @Test
    void waitsForTheSuccessorOfARequestWhoseUploadEndsSoon() {
        CompletableFuture<Void> first = collectRequest();
        runStep(40, () -> {});
        runStep(1, () -> first.complete(null));
        runStep(1, writes::onSuccessorCommitted);
        CompletableFuture<Void> second = collectRequest();

        runStep(19, () -> {});
        assertThat(startWait()).isFalse();
        runStep(16, () -> {});
        assertThat(startWait()).isTrue();
        runStep(3, () -> {});
        runStep(10, () -> second.complete(null));
        runStep(1, writes::onSuccessorCommitted);

        assertThat(arrival).isCompletedWithValue(true);
    }

    @ParameterizedTest
    @CsvSource({"34, 38, true", "20, 80, false"})
    void waitsOnlyOnASteadyStore(int fastUploadMs, int slowUploadMs, boolean isWaitExpected) {
        for (int index = 0; index < 200; index++) {
            CompletableFuture<Void> acknowledgement = collectRequest();
            runStep(index % 2 == 0 ? fastUploadMs : slowUploadMs, () -> {});
            runStep(1, () -> acknowledgement.complete(null));
        }

        assertThat(startWait()).isEqualTo(isWaitExpected);
    }

    @Test
    void expectsNoSuccessorOfAFailedRequest() {
        CompletableFuture<Void> acknowledgement = collectRequest();

        runStep(1, () -> acknowledgement.completeExceptionally(new IllegalStateException("Not the leader")));

        assertThat(startWait()).isFalse();
    }

    private CompletableFuture<Void> collectRequest() {
        CompletableFuture<Void> acknowledgement = new CompletableFuture<>();
        runStep(1, () -> {
            writes.addRequest(CompletableFuture.completedFuture(null), acknowledgement);
            writes.onCollected();
        });
        return acknowledgement;
    }

    private void acknowledgeRequest() {
        writes.addRequest(CompletableFuture.completedFuture(null), CompletableFuture.completedFuture(null));
    }

    private boolean startWait() {
        runStep(1, () -> arrival = writes.awaitSuccessors());
        return arrival != null;
    }

    private void runStep(int durationMs, Runnable step) {
        loop.execute(step);
        simulation.runFor(Duration.ofMillis(durationMs));
    }
}
