package io.tierlog.cli.link;

import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.DurableChangeCommand;
import io.tierlog.cli.support.FailureMessages;
import io.tierlog.common.Endpoint;
import io.tierlog.common.RequestException;
import io.tierlog.link.CutoverStep;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Repeats a promotion or a reversal until it is done. */
@SuppressWarnings("NullAway.Init")
abstract class CutoverCommand extends DurableChangeCommand {
    /** How long clients may take to finish, before the command refuses. */
    private static final Duration BLOCKED_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "The name of the link.")
    String name;

    @Option(names = "--topic", paramLabel = "TOPIC", description = "One topic of the link. Default: all.")
    @Nullable
    String topic;

    /** Returns the address of the active broker with the lowest id. */
    static Endpoint findCoordinator(OperatorClient client) throws IOException {
        return client.sendRequest(new OperatorRequest.DescribeCluster()).brokers().stream()
                .filter(broker -> broker.status() == BrokerRegistration.Status.ACTIVE)
                .findFirst()
                .orElseThrow(() -> new IOException("No broker is active"))
                .address();
    }

    final void runCutover(
            OperatorClient client, OperatorRequest<CutoverStep> request, String change, String resultFormat)
            throws InterruptedException {
        long progressNanos = System.nanoTime();
        String lastMessage = "";
        CutoverStep step = attemptCutover(client, request);
        for (; step.outcome() != CutoverStep.Outcome.DONE; step = attemptCutover(client, request)) {
            if (step.outcome() == CutoverStep.Outcome.COPYING) {
                progressNanos = System.nanoTime();
            }
            if (getRemainingTime().isNegative() || System.nanoTime() - progressNanos > BLOCKED_TIMEOUT.toNanos()) {
                throw new CommandException("%s is not complete: %s".formatted(change, step.message()));
            }
            if (!step.message().equals(lastMessage)) {
                lastMessage = step.message();
                printMessage("Waiting: " + lastMessage);
            }
            Thread.sleep(RETRY_DELAY);
        }
        if (!step.message().isEmpty()) {
            printMessage(step.message());
        }
        awaitSnapshot(client, change);
        printResult(
                Map.of("name", name, "topics", step.topics()),
                resultFormat.formatted(step.topics().size()));
    }

    private static CutoverStep attemptCutover(OperatorClient client, OperatorRequest<CutoverStep> request) {
        try {
            return client.sendRequest(findCoordinator(client), request);
        } catch (IOException | RequestException failure) {
            if (failure instanceof RequestException refusal
                    && !(refusal.getError().exception() instanceof RetriableException)) {
                throw refusal;
            }
            return new CutoverStep(CutoverStep.Outcome.BLOCKED, List.of(), FailureMessages.describeFailure(failure));
        }
    }

    @Command(
            name = "promote",
            description =
                    "Make topics writable, once the source has stopped growing and its records and group offsets are copied.")
    static final class Promote extends CutoverCommand {
        @Override
        protected void runChange(OperatorClient client) throws InterruptedException {
            runCutover(
                    client,
                    new OperatorRequest.PromoteLink(name, topic),
                    "The promotion",
                    "%d topic(s) are promoted. Start their clients on this cluster.");
        }
    }

    @Command(
            name = "reverse",
            description =
                    "Copy the records from after the promotion and the group offsets to the source, and make the topics read-only.")
    static final class Reverse extends CutoverCommand {
        @Override
        protected void runChange(OperatorClient client) throws InterruptedException {
            runCutover(
                    client,
                    new OperatorRequest.ReverseLink(name, topic),
                    "The reversal",
                    "%d topic(s) are reversed, and read-only here. Start their clients on the source.");
        }
    }
}
