package io.tierlog.simulation.cluster;

import io.tierlog.broker.Broker;
import io.tierlog.broker.LogService;
import io.tierlog.common.io.Timer;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client's ordered connection to one shard of one broker process, in place of the Kafka protocol. Network partitions
 * do not affect it, so clients reach stale leaders too. Requests that were sent before it closed still arrive.
 */
public final class ClientConnection {
    private final Simulation simulation;
    private final int brokerId;
    private final @Nullable LogService service;
    private long lastRequestNanos;
    private long lastResponseNanos;
    private boolean closed;

    ClientConnection(Simulation simulation, SimulatedBroker target) {
        this.simulation = simulation;
        this.brokerId = target.getBrokerId();
        Broker broker = target.findReadyBroker();
        List<LogService> services = broker == null
                ? List.of()
                : Stream.concat(broker.getLogServices().stream(), broker.getConnectionLoopServices().stream())
                        .toList();
        this.service =
                services.isEmpty() ? null : services.get(simulation.getRandom().nextInt(services.size()));
    }

    public int getBrokerId() {
        return brokerId;
    }

    /** Returns false if the broker was not serving when the connection was opened. */
    public boolean isEstablished() {
        return service != null;
    }

    /** Runs {@code request} on the broker's shard after a network delay, unless the process has ended by then. */
    public void sendRequest(Consumer<LogService> request) {
        LogService target = service;
        if (target != null) {
            lastRequestNanos = scheduleInOrder(
                    lastRequestNanos, () -> target.getEventLoop().execute(() -> request.accept(target)));
        }
    }

    /** Runs {@code response} on the client after a network delay, unless the connection is closed by then. */
    public void sendResponse(Runnable response) {
        lastResponseNanos = scheduleInOrder(lastResponseNanos, () -> {
            if (!closed) {
                response.run();
            }
        });
    }

    /** Calls the broker. The future fails with the broker's error, or with {@link TimeoutException} after {@code timeout}. */
    public <T> CompletableFuture<T> callBroker(Function<LogService, CompletableFuture<T>> request, Duration timeout) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Timer timer = simulation.schedule(
                service == null ? Duration.ofMillis(20) : timeout,
                () -> result.completeExceptionally(new TimeoutException()));
        sendRequest(target -> target.getEventLoop()
                .handleCompletion(
                        request.apply(target),
                        value -> sendResponse(() -> result.complete(value)),
                        failure -> sendResponse(() -> result.completeExceptionally(failure))));
        result.whenComplete((value, failure) -> timer.cancel());
        return result;
    }

    public void close() {
        closed = true;
    }

    private long scheduleInOrder(long previousNanos, Runnable task) {
        long nowNanos = simulation.getNowNanos();
        long deliveryNanos =
                Math.max(previousNanos, nowNanos + simulation.getRandom().nextLong(50_000, 1_000_000));
        simulation.schedule(Duration.ofNanos(deliveryNanos - nowNanos), task);
        return deliveryNanos;
    }
}
