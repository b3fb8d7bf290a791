package io.tierlog.benchmark.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.compress.Compression;

/** The fleet connections of one event loop, which owns their state, and their arrivals. */
final class FleetShard {
    private static final long MIN_TICK_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
    private static final long MAX_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long TIMEOUT_CHECK_INTERVAL_MS = 100;
    private static final long CONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    /** Bounds the time between two reads of the sockets. */
    private static final int MAX_ARRIVALS_PER_TICK = 64;

    final LoadContext context;
    final LeaderTable leaders;
    final FleetSecurity security;
    final Bootstrap bootstrap;
    final EventLoop eventLoop;
    final int requestTimeoutMs;
    final Compression compression;
    final SplittableRandom random = new SplittableRandom();

    private final ArrivalSchedule schedule;
    private final List<FleetConnection> connections = new ArrayList<>();
    private long valueBytes;
    private long batchBytes;
    private volatile double batchSizeRatio = 1;
    private volatile boolean ready;

    FleetShard(
            LoadContext context,
            LeaderTable leaders,
            FleetSecurity security,
            Bootstrap bootstrap,
            int requestTimeoutMs,
            int[] keyIndexes) {
        this.context = context;
        this.leaders = leaders;
        this.security = security;
        this.bootstrap = bootstrap;
        this.requestTimeoutMs = requestTimeoutMs;
        eventLoop = bootstrap.config().group().next();
        compression = Compression.of(context.config.getCodecs().getFirst()).build();
        schedule = context.createSchedule(keyIndexes);
        for (int keyIndex : keyIndexes) {
            connections.add(new FleetConnection(this, keyIndex));
        }
    }

    void startTimers() {
        for (int index = 0; index < connections.size(); index++) {
            eventLoop.schedule(
                    connections.get(index)::connectToLeader, index * CONNECT_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        }
        eventLoop.execute(this::processArrivals);
        eventLoop.scheduleWithFixedDelay(this::checkConnections, 0, TIMEOUT_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    boolean isReady() {
        return ready;
    }

    double getBatchSizeRatio() {
        return batchSizeRatio;
    }

    void recordBatchSize(int valueSize, int batchSize) {
        valueBytes += valueSize;
        batchBytes += batchSize;
    }

    private void processArrivals() {
        long nowNanos = context.timeline.getNanos();
        long scheduledNanos = schedule.peekArrival(nowNanos);
        for (int count = 0; count < MAX_ARRIVALS_PER_TICK && scheduledNanos <= nowNanos; count++) {
            connections.get(schedule.takeArrival(nowNanos)).enqueueRecord(scheduledNanos);
            nowNanos = context.timeline.getNanos();
            scheduledNanos = schedule.peekArrival(nowNanos);
        }
        long delayNanos =
                scheduledNanos <= nowNanos ? 1 : Math.clamp(scheduledNanos - nowNanos, MIN_TICK_NANOS, MAX_TICK_NANOS);
        if (!context.closed) {
            eventLoop.schedule(this::processArrivals, delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void checkConnections() {
        long nowNanos = context.timeline.getNanos();
        boolean discardsBacklog = context.phase.discardsBacklog();
        ready = ready || connections.stream().allMatch(FleetConnection::isReady);
        for (FleetConnection connection : connections) {
            connection.checkTimeout(nowNanos);
            if (discardsBacklog) {
                connection.discardBacklog(nowNanos);
            }
        }
        if (valueBytes > 0) {
            batchSizeRatio = (double) batchBytes / valueBytes;
        }
    }
}
