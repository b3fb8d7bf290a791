package io.tierlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestPacerTest implements EventLoop {
    private static final int BACKLOG_BYTES = 300_000;

    private final RequestPacer pacer = new RequestPacer(this);
    private final List<Runnable> tasksAfterPoll = new ArrayList<>();
    private final List<Runnable> delayedTasks = new ArrayList<>();
    private final List<Integer> startedIndexes = new ArrayList<>();
    private final List<Runnable> responses = new ArrayList<>();

    @Test
    void startsEightSetupRequestsPerPollInArrivalOrder() {
        for (int index = 0; index < 20; index++) {
            int requestIndex = index;
            Runnable start = () -> startedIndexes.add(requestIndex);
            if (pacer.admitSetupRequest(start)) {
                start.run();
            }
        }

        for (int expectedCount : List.of(8, 16, 20)) {
            assertThat(startedIndexes)
                    .isEqualTo(IntStream.range(0, expectedCount).boxed().toList());
            runTasks(tasksAfterPoll);
        }
    }

    @Test
    void startsAQueuedBacklogAfterAResponseOrAfterTheWindowTime() {
        IntStream.range(0, 6).forEach(this::offerBacklog);
        assertThat(startedIndexes).containsExactly(0, 1);

        responses.getFirst().run();
        runTasks(tasksAfterPoll);
        assertThat(startedIndexes).containsExactly(0, 1, 2);

        runTasks(delayedTasks);
        runTasks(tasksAfterPoll);
        assertThat(startedIndexes).containsExactly(0, 1, 2, 3, 4);

        responses.get(1).run();
        runTasks(tasksAfterPoll);
        assertThat(startedIndexes).as("a late response frees nothing again").hasSize(5);
    }

    @Override
    public void execute(Runnable task) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        List<Runnable> tasks = delayNanos == 0 ? tasksAfterPoll : delayedTasks;
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    private void offerBacklog(int index) {
        Runnable start = () -> {
            startedIndexes.add(index);
            responses.add(pacer.chargeBacklogRequest(BACKLOG_BYTES));
        };
        if (pacer.admitBacklogRequest(start)) {
            start.run();
        }
    }

    private static void runTasks(List<Runnable> tasks) {
        List<Runnable> dueTasks = List.copyOf(tasks);
        tasks.clear();
        dueTasks.forEach(Runnable::run);
    }
}
