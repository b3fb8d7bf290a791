package io.tierlog.tiering;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.decision.DecisionInputs;
import io.tierlog.metadata.decision.EntryBuilder;
import io.tierlog.metadata.decision.LogReports;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;

/** The real decisions of the controller, behind a connection that delays, reorders and loses messages. */
final class TestController implements ControllerClient {
    /** What happens to one request. */
    enum Fault {
        NONE,
        LOSE_REQUEST,
        LOSE_RESPONSE,
        APPLY_LATE,
        REFUSE
    }

    final List<Consumer<MetadataImage>> imageListeners = new ArrayList<>();
    MetadataImage image = MetadataImage.EMPTY;
    Function<ControllerRequest<?>, Fault> faultInjector = _ -> Fault.NONE;
    int maxReorderingMicros = 1;
    Duration imageDelay = Duration.ZERO;

    private final Simulation simulation;
    private final DecisionInputs inputs;

    TestController(Simulation simulation) {
        this.simulation = simulation;
        this.inputs = new DecisionInputs(simulation.getRandom(), _ -> true, new LogReports());
        commitChange(entry -> entry.formatCluster(new UUID(7, 7), 0));
        advanceTimePeriodically();
    }

    @Override
    public <R> CompletableFuture<R> sendRequest(ControllerRequest<R> request) {
        CompletableFuture<R> response = new CompletableFuture<>();
        Fault fault = faultInjector.apply(request);
        if (fault == Fault.REFUSE) {
            simulation.schedule(
                    Duration.ofMillis(5),
                    () -> response.completeExceptionally(
                            new RequestException(Errors.POLICY_VIOLATION, "Refused by the test")));
            return response;
        }
        if (fault != Fault.NONE) {
            simulation.schedule(Duration.ofSeconds(1), () -> response.completeExceptionally(new TimeoutException()));
        }
        if (fault != Fault.LOSE_REQUEST) {
            long delayMicros = fault == Fault.APPLY_LATE
                    ? 3_000_000
                    : 5_000 + simulation.getRandom().nextInt(maxReorderingMicros);
            CompletableFuture<R> outcome = fault == Fault.NONE ? response : new CompletableFuture<>();
            simulation.schedule(Duration.ofNanos(delayMicros * 1000), () -> {
                try {
                    outcome.complete(decideRequest(request));
                } catch (RequestException e) {
                    outcome.completeExceptionally(e);
                }
            });
        }
        return response;
    }

    <R> R decideRequest(ControllerRequest<R> request) {
        EntryBuilder entry = new EntryBuilder(image, inputs);
        try {
            return entry.decideRequest(request);
        } finally {
            publishEntry(entry);
        }
    }

    void commitChange(Consumer<EntryBuilder> change) {
        EntryBuilder entry = new EntryBuilder(image, inputs);
        change.accept(entry);
        publishEntry(entry);
    }

    private void publishEntry(EntryBuilder entry) {
        image = image.applyEntry(new MetadataPosition(1, image.position().index() + 1), entry.getRecords());
        MetadataImage newImage = image;
        Runnable deliverImage = () -> imageListeners.forEach(listener -> listener.accept(newImage));
        if (imageDelay.isZero()) {
            deliverImage.run();
        } else {
            simulation.schedule(imageDelay, deliverImage);
        }
    }

    private void advanceTimePeriodically() {
        simulation.schedule(Duration.ofMillis(250), () -> {
            commitChange(entry -> entry.advanceClusterTime(simulation.getNowNanos() / 1_000_000));
            advanceTimePeriodically();
        });
    }
}
