package io.tierlog.metadata.wire;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Endpoint;
import io.tierlog.common.config.ConfigException;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.HandshakeFailure;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the controllers whether this release may run in their cluster, before a node opens its data directory. A refused node
 * therefore changes nothing there, and the release that ran before can start again.
 */
public final class AdmissionCheck {
    private static final Logger LOG = LoggerFactory.getLogger(AdmissionCheck.class);
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

    /** What one controller has sent first. Both components are null if it is unreachable. */
    private record Answer(
            Endpoint address,
            @Nullable ControllerMessage status,
            @Nullable HandshakeFailure failure) {}

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final Collection<Endpoint> controllers;
    private final FeatureLevels levels;
    private long nextLogNanos;

    public AdmissionCheck(NodeEnvironment environment, EventLoop loop, Collection<Endpoint> controllers) {
        this.environment = environment;
        this.loop = loop;
        this.controllers = controllers;
        this.levels = environment.release().levels();
    }

    /**
     * Completes when the node may open its directory, and fails with {@link ConfigException} if it is refused. If the directory has a supported level, the node does not wait for an active
     * controller, because it continues to write the same formats. Older data is converted, so a broker first waits for an active
     * controller, and a controller until no other one refuses it.
     *
     * @param directoryLevel the cluster's level when the directory was last used; empty for a new one
     */
    public CompletableFuture<Void> checkAdmission(NodeConfig.Role role, OptionalInt directoryLevel) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        nextLogNanos = environment.clock().getMonotonicNanos() + ANSWER_TIMEOUT.toNanos();
        loop.execute(() -> runAttempt(role, directoryLevel.orElse(levels.minLevel()), result));
        return result;
    }

    private void runAttempt(NodeConfig.Role role, int directoryLevel, CompletableFuture<Void> result) {
        CompletableFuture<Boolean> isAdmitted = queryControllers()
                .thenApply(answers -> checkAnswers(answers)
                        || directoryLevel >= levels.minLevel()
                        || (role == NodeConfig.Role.CONTROLLER
                                && answers.stream().allMatch(answer -> answer.failure() == null)));
        loop.handleCompletion(
                isAdmitted,
                admitted -> {
                    if (admitted) {
                        result.complete(null);
                    } else {
                        logWait(directoryLevel);
                        loop.schedule(RETRY_DELAY, () -> runAttempt(role, directoryLevel, result));
                    }
                },
                result::completeExceptionally);
    }

    private void logWait(int directoryLevel) {
        if (environment.clock().getMonotonicNanos() - nextLogNanos >= 0) {
            nextLogNanos += LOG_INTERVAL.toNanos();
            LOG.warn(
                    "data.directory has featureLevel={}, and stays unchanged until the controllers at {} run a release that supports one of the levels {}; see docs/upgrading.md",
                    directoryLevel,
                    controllers,
                    levels);
        }
    }

    /** Returns whether an active controller has a supported level, and throws if an answer excludes that. */
    private boolean checkAnswers(List<Answer> answers) {
        for (Answer answer : answers) {
            if (answer.status() instanceof ControllerMessage.Active active) {
                if (!levels.containsLevel(active.featureLevel())) {
                    throw createRefusal(answer, levels.describeMismatch(active.featureLevel()));
                }
                return true;
            }
        }
        for (Answer answer : answers) {
            // The level of a standby may be outdated, but it never decreases.
            if (answer.status() instanceof ControllerMessage.Standby standby
                    && standby.featureLevel() > levels.maxLevel()) {
                throw createRefusal(answer, levels.describeMismatch(standby.featureLevel()));
            }
            if (answer.failure() != null && answer.failure().peerLevels() != null) {
                throw createRefusal(answer, answer.failure().describeFailure(levels));
            }
        }
        return false;
    }

    private static ConfigException createRefusal(Answer answer, String reason) {
        return new ConfigException("The controller at %s refuses this node, whose data.directory is unchanged: %s"
                .formatted(answer.address(), reason));
    }

    /** Returns the answers so far as soon as an active controller has answered, so that a hanging standby delays no start. */
    private CompletableFuture<List<Answer>> queryControllers() {
        CompletableFuture<List<Answer>> result = new CompletableFuture<>();
        List<Answer> answers = new ArrayList<>();
        controllers.forEach(address -> new Query(address, answer -> {
            answers.add(answer);
            if (answers.size() == controllers.size() || answer.status() instanceof ControllerMessage.Active) {
                result.complete(List.copyOf(answers));
            }
        }));
        return controllers.isEmpty() ? CompletableFuture.completedFuture(List.of()) : result;
    }

    /** A controller sends its status as the first frame of each connection. */
    private final class Query implements ConnectionHandler {
        private final Endpoint address;
        private final Consumer<Answer> onAnswer;
        private final Connection connection;
        private final Timer timeout;

        Query(Endpoint address, Consumer<Answer> onAnswer) {
            this.address = address;
            this.onAnswer = onAnswer;
            this.connection = environment.network().connect(address, 0, loop, this);
            this.timeout = loop.schedule(ANSWER_TIMEOUT, this::onClosed);
        }

        @Override
        public void onFrame(ByteBuf frame) {
            try {
                completeQuery(ControllerMessage.CODEC.decodeFrame(frame));
            } catch (IOException e) {
                LOG.warn("Cannot decode the status of the controller at {}: {}", address, e.getMessage());
                completeQuery(null);
            }
        }

        @Override
        public void onClosed() {
            completeQuery(null);
        }

        private void completeQuery(@Nullable ControllerMessage status) {
            timeout.cancel();
            connection.close();
            onAnswer.accept(new Answer(address, status, connection.getHandshakeFailure()));
        }
    }
}
