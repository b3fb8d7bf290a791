package io.tierlog.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ImageRefresherTest {
    private final Simulation simulation = new Simulation(1);
    private final List<CompletableFuture<?>> barriers = new ArrayList<>();
    private final ImageRefresher refresher = new ImageRefresher(
            simulation.createNode("broker").start().threads().createEventLoop("shard"), this::recordRequest);

    @Test
    void answersLaterCallsWithOneSharedLaterBarrier() {
        CompletableFuture<Boolean> first = refresher.refreshImage();
        List<CompletableFuture<Boolean>> later =
                Stream.generate(refresher::refreshImage).limit(100).toList();
        barriers.getFirst().complete(null);
        simulation.runFor(Duration.ofMillis(100));
        assertThat(first).isCompletedWithValue(true);
        assertThat(later).noneMatch(CompletableFuture::isDone);
        assertThat(barriers).hasSize(2);

        barriers.getLast().complete(null);
        simulation.runFor(Duration.ofMillis(100));
        assertThat(later).allMatch(result -> result.getNow(false));
        assertThat(barriers).hasSize(2);
    }

    @Test
    void stopsWaitingForASilentControllerUntilItAnswersAgain() {
        List<CompletableFuture<Boolean>> waiting = List.of(refresher.refreshImage(), refresher.refreshImage());
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(waiting).noneMatch(result -> result.getNow(true));
        assertThat(refresher.refreshImage()).isCompletedWithValue(false);
        assertThat(barriers).hasSize(1);

        barriers.getFirst().complete(null);
        simulation.runFor(Duration.ofMillis(100));
        assertThat(refresher.refreshImage()).isNotDone();
    }

    private <R> CompletableFuture<R> recordRequest(ControllerRequest<R> request) {
        assertThat(request).isInstanceOf(ControllerRequest.ReadBarrier.class);
        CompletableFuture<R> result = new CompletableFuture<>();
        barriers.add(result);
        return result;
    }
}
