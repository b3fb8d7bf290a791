package io.tierlog.replication;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.replication.follower.PartitionFollower;
import io.tierlog.replication.leader.PartitionLeader;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The current {@link Role} of one replica, and the transitions that end it. Owned by the shard's event loop. */
final class RoleTransitions {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

    private final EventLoop loop;
    private final PartitionReplication.Listener listener;
    private final Runnable roleStarter;
    private Role role = new Role.Idle();
    private CompletableFuture<?> lastLogChange = CompletableFuture.completedFuture(null);

    RoleTransitions(EventLoop loop, PartitionReplication.Listener listener, Runnable roleStarter) {
        this.loop = loop;
        this.listener = listener;
        this.roleStarter = roleStarter;
    }

    Role getRole() {
        return role;
    }

    /** Enters {@code nextRole} from a role that holds no resource any more. */
    void setRole(Role nextRole) {
        role = nextRole;
    }

    CompletableFuture<?> getLastLogChange() {
        return lastLogChange;
    }

    void awaitLogChange(CompletableFuture<?> change, Runnable nextStep, Consumer<Throwable> onFailure) {
        role = new Role.ChangingLog();
        lastLogChange = change;
        loop.handleCompletion(
                change,
                ignored -> {
                    if (role instanceof Role.ChangingLog) {
                        role = new Role.Idle();
                        listener.onSegmentsChanged();
                        nextStep.run();
                    }
                },
                failure -> {
                    if (role instanceof Role.ChangingLog) {
                        role = new Role.Idle();
                        onFailure.accept(failure);
                    }
                });
    }

    void scheduleRetry() {
        role = new Role.AwaitingRetry(loop.schedule(RETRY_INTERVAL, () -> {
            role = new Role.Idle();
            roleStarter.run();
        }));
    }

    /** Ends the current role, and starts the next one after a delay. */
    void restartRoleLater() {
        stopRole();
        if (role instanceof Role.Idle) {
            scheduleRetry();
        }
    }

    /** Ends the current role. A change of the log cannot be interrupted, and starts the next role when it completes. */
    void stopRole() {
        if (!(role instanceof Role.ChangingLog || role instanceof Role.Closed)) {
            replaceRole(new Role.Idle());
        }
    }

    void replaceRole(Role nextRole) {
        Role previousRole = role;
        switch (previousRole) {
            case Role.Leader(PartitionLeader leader) -> leader.stopLeading();
            case Role.Follower(PartitionFollower follower) -> follower.stopFollowing();
            case Role.ReadingSnapshot reading -> reading.read().cancel(false);
            case Role.ReplayingTail replaying -> replaying.replay().cancel(false);
            case Role.AwaitingRetry(Timer timer) -> timer.cancel();
            case Role.Idle _, Role.ChangingLog _, Role.Closed _ -> {}
        }
        role = nextRole;
        if (previousRole instanceof Role.Leader) {
            listener.onLeadershipEnded();
        }
    }
}
