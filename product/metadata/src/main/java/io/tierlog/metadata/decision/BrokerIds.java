package io.tierlog.metadata.decision;

import java.util.List;
import java.util.stream.Stream;

/** Set operations on short lists of broker ids. Each keeps the order of its first argument. */
final class BrokerIds {
    private BrokerIds() {}

    static List<Integer> retainIds(List<Integer> brokerIds, List<Integer> retainedIds) {
        return brokerIds.stream().filter(retainedIds::contains).toList();
    }

    static List<Integer> removeIds(List<Integer> brokerIds, List<Integer> removedIds) {
        return brokerIds.stream()
                .filter(brokerId -> !removedIds.contains(brokerId))
                .toList();
    }

    static List<Integer> concatenateLists(List<Integer> firstIds, List<Integer> secondIds) {
        return Stream.concat(firstIds.stream(), secondIds.stream()).toList();
    }
}
