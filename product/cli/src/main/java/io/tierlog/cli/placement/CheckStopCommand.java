package io.tierlog.cli.placement;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.PartitionState;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.status.ClusterStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "check-stop",
        description = "Exit with 0 only if every partition stays writable when a broker stops now. It changes nothing.")
final class CheckStopCommand extends ClientCommand {
    private static final int MAX_PRINTED_BLOCKER_COUNT = 10;

    private record Result(int brokerId, boolean canStop, List<String> blockers) {}

    @Mixin
    BrokerCommand.BrokerOption option = new BrokerCommand.BrokerOption();

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        int brokerId = option.brokerId;
        List<String> blockers = listBlockers(ClusterStatus.fetchStatus(createOperatorClient()), brokerId);
        printResult(
                new Result(brokerId, blockers.isEmpty(), blockers),
                blockers.isEmpty() ? "Broker %d can stop: every partition stays writable.".formatted(brokerId) : "");
        if (!blockers.isEmpty()) {
            int printedCount = Math.min(blockers.size(), MAX_PRINTED_BLOCKER_COUNT);
            throw new CommandException("Broker %d cannot stop now:%n  %s%s"
                    .formatted(
                            brokerId,
                            String.join("\n  ", blockers.subList(0, printedCount)),
                            printedCount == blockers.size()
                                    ? ""
                                    : "\n  and %d more; --json lists all".formatted(blockers.size() - printedCount)));
        }
    }

    /** The metadata shows a failed broker only after a timeout, so an ISR member counts only if it has just answered. */
    static List<String> listBlockers(ClusterStatus status, int brokerId) {
        if (!status.controllerReachable()) {
            return List.of("No active controller answers, so no leadership can move");
        }
        if (status.brokers().stream().noneMatch(broker -> broker.brokerId() == brokerId)) {
            return List.of("No broker with node.id=%d is registered".formatted(brokerId));
        }
        Set<Integer> remainingIds = status.brokers().stream()
                .filter(broker -> broker.brokerId() != brokerId
                        && broker.status() == BrokerRegistration.Status.ACTIVE
                        && canWrite(broker.usage()))
                .map(ClusterStatus.Broker::brokerId)
                .collect(Collectors.toSet());
        List<String> blockers = new ArrayList<>();
        for (ClusterStatus.Topic topic : status.topics()) {
            for (ClusterStatus.Partition partition : topic.partitions()) {
                ClusterDescription.PartitionEntry entry = partition.metadata();
                List<Integer> remainingIsr =
                        entry.isr().stream().filter(remainingIds::contains).toList();
                if (entry.leaderId() == PartitionState.NO_LEADER || entry.readOnly()) {
                    blockers.add("%s-%d has no writable leader".formatted(topic.name(), entry.index()));
                } else if (remainingIsr.size() < entry.minIsrSize()) {
                    blockers.add("%s-%d needs %d in-sync replicas; of isr=%s, only %s would remain and can write"
                            .formatted(topic.name(), entry.index(), entry.minIsrSize(), entry.isr(), remainingIsr));
                }
            }
        }
        return blockers;
    }

    private static boolean canWrite(ClusterStatus.@Nullable Usage usage) {
        return usage != null && !usage.tiering().diskFull() && !usage.tiering().storeFailing();
    }
}
