package io.tierlog.cli.support;

import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;

/** A command that succeeds only once a restore from the bucket would have its change. */
public abstract class DurableChangeCommand extends ClientCommand {
    @Option(
            names = "--timeout-seconds",
            order = 80,
            paramLabel = "N",
            description = "How long to wait for the bucket and the brokers. Default: ${DEFAULT-VALUE}.")
    protected int timeoutSeconds = 300;

    private long startNanos;
    private int generation;

    protected abstract void runChange(OperatorClient client) throws Exception;

    @Override
    protected final void runCommand() throws Exception {
        checkUsage(timeoutSeconds > 0, "--timeout-seconds must be positive, but is " + timeoutSeconds);
        startNanos = System.nanoTime();
        OperatorClient client = createOperatorClient();
        generation = client.sendRequest(new OperatorRequest.DescribeCluster()).generation();
        runChange(client);
    }

    protected final Duration getRemainingTime() {
        return Duration.ofSeconds(timeoutSeconds).minusNanos(System.nanoTime() - startNanos);
    }

    /** Waits until the metadata snapshots in the bucket have the committed {@code change}, a phrase such as "The hold". */
    protected final void awaitSnapshot(OperatorClient client, String change) throws InterruptedException {
        Retries.repeatRequest(
                getRemainingTime(),
                change
                        + " is in force, but no metadata snapshot in the bucket is confirmed to have it, so a restore may lose it",
                () -> {
                    client.sendRequest(new OperatorRequest.ConfirmSnapshot());
                    if (client.sendRequest(new OperatorRequest.DescribeCluster())
                                    .generation()
                            != generation) {
                        throw new CommandException("The cluster was restored during the command; repeat it");
                    }
                });
    }

    /** Repeats {@code request} until every broker that is not fenced has accepted it, and returns the ids of the others. */
    protected final List<Integer> awaitBrokers(OperatorClient client, OperatorRequest<?> request, String failureMessage)
            throws InterruptedException {
        Set<Integer> confirmedIds = new HashSet<>();
        List<Integer> fencedIds = new ArrayList<>();
        Retries.repeatRequest(getRemainingTime(), failureMessage, () -> {
            fencedIds.clear();
            for (var broker :
                    client.sendRequest(new OperatorRequest.DescribeCluster()).brokers()) {
                if (confirmedIds.contains(broker.brokerId())) {
                    continue;
                }
                if (broker.status() == BrokerRegistration.Status.FENCED) {
                    fencedIds.add(broker.brokerId());
                } else {
                    client.sendRequest(broker.address(), request);
                    confirmedIds.add(broker.brokerId());
                }
            }
        });
        return fencedIds;
    }
}
