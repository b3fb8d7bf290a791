package io.tierlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PollPacerTest implements EventLoop {
    private final ArrayDeque<Runnable> timers = new ArrayDeque<>();

    @Test
    void followsTheRequestRateAndKeepsNoTimerWhenIdle() {
        List<Long> intervalsNanos = new ArrayList<>();
        PollPacer pacer = new PollPacer(this, intervalsNanos::add);
        for (int requestCount : List.of(100, 1_400, 50_000, 0)) {
            for (int index = 0; index < requestCount; index++) {
                pacer.countRequest();
            }
            timers.remove().run();
        }
        assertThat(intervalsNanos).containsExactly(0L, 2_000_000L, 4_000_000L, 0L);
        assertThat(timers).isEmpty();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        timers.add(task);
        return () -> timers.remove(task);
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }
}
