package io.tierlog.controller;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.decision.AutomaticMoves;
import io.tierlog.metadata.decision.EntryBuilder;
import io.tierlog.metadata.decision.FencingTimes;
import io.tierlog.metadata.placement.MovePlan;
import io.tierlog.metadata.placement.MoveReason;
import io.tierlog.metadata.placement.MoveStatus;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link AutomaticMoves} of each leadership, and exports their metrics. Owned by the controller's loop. */
final class ReplicaMover {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaMover.class);

    private final ControllerConfig config;
    private final Worker worker;
    private final FencingTimes fencingTimes = new FencingTimes();
    private final Map<MoveReason, LongAdder> moveCounters = new EnumMap<>(MoveReason.class);
    private @Nullable AutomaticMoves moves;
    private volatile MoveStatus status = MoveStatus.IDLE;

    ReplicaMover(NodeEnvironment environment, ControllerConfig config) {
        this.config = config;
        this.worker = environment.threads().createWorker("controller-planner", 1, Threads.Priority.BACKGROUND);
        Metrics metrics = environment.metrics();
        for (MoveReason reason : MoveReason.values()) {
            moveCounters.put(
                    reason,
                    metrics.createCounter(
                            "controller_replica_moves_total{reason=\"%s\"}"
                                    .formatted(reason.name().toLowerCase(Locale.ROOT)),
                            "Reassignments that this controller has started by itself"));
        }
        String help = "Reassignments in progress, and those that the controller has planned; 0 on a standby controller";
        metrics.registerGauge("cluster_replica_moves{state=\"running\"}", help, () -> status.runningCount());
        metrics.registerGauge("cluster_replica_moves{state=\"planned\"}", help, () -> status.plannedCount());
    }

    /** Called with each image, on a standby controller too. */
    void followImage(MetadataImage image, boolean isSnapshot) {
        if (isSnapshot) {
            fencingTimes.resetImage(image);
        } else {
            fencingTimes.followImage(image);
        }
    }

    /** {@code loop} drops its tasks when the leadership ends. */
    void startLeadership(EventLoop loop) {
        AutomaticMoves.Host host = new AutomaticMoves.Host() {
            @Override
            public void computePlan(Supplier<MovePlan> planning, Consumer<MovePlan> onPlanned) {
                loop.handleCompletion(worker.submit(planning::get), onPlanned, error -> {
                    LOG.error("Cannot plan replica moves", error);
                    onPlanned.accept(MovePlan.EMPTY);
                });
            }

            @Override
            public void recordMove(MoveReason reason) {
                Objects.requireNonNull(moveCounters.get(reason)).increment();
            }
        };
        moves = new AutomaticMoves(
                config.moves(),
                fencingTimes,
                Requester.createForNode(config.listenAddress().host()),
                host);
    }

    void stopLeadership() {
        moves = null;
        status = MoveStatus.IDLE;
    }

    MoveStatus getStatus() {
        return status;
    }

    void decideMoves(EntryBuilder entry) {
        Objects.requireNonNull(moves).decideMoves(entry);
        int previousCount = status.plannedCount();
        status = moves.getStatus();
        if (status.plannedCount() > previousCount) {
            LOG.info("Planned {} moves: {}", status.plannedCount(), status.activity());
        }
    }

    /** Called with each request that the controller has accepted. */
    void recordRequest(ControllerRequest<?> request) {
        switch (request) {
            case ControllerRequest.Attributed<?> attributed -> recordRequest(attributed.request());
            case ControllerRequest.ReassignPartition _, ControllerRequest.DeferMoves _ ->
                Objects.requireNonNull(moves).deferMoves();
            default -> {}
        }
    }
}
