package io.tierlog.broker.health;

import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the ISR changes of the partitions that this broker leads, or holds while they have no leader. The partitions with the
 * same change share a line, so that a failover of thousands logs a few.
 */
final class IsrChangeLog {
    private static final Logger LOG = LoggerFactory.getLogger(IsrChangeLog.class);
    private static final int MAX_LISTED_PARTITIONS = 100;

    private IsrChangeLog() {}

    static void logChanges(int brokerId, List<TopicChange> changes) {

        Map<String, List<String>> partitionsByChange = new TreeMap<>();
        for (TopicChange change : changes) {
            Topic previousTopic = change.previous();
            Topic topic = change.current();
            if (previousTopic == null || topic == null) {
                continue;
            }
            for (int index : topic.listChangedIndexes(previousTopic.partitions())) {
                PartitionState state = topic.partitions().get(index).state();
                List<Integer> previousIsr = index < previousTopic.partitions().size()
                        ? previousTopic.partitions().get(index).state().isr()
                        : state.isr();
                if (!previousIsr.equals(state.isr()) && isReportedBy(brokerId, state)) {
                    partitionsByChange
                            .computeIfAbsent(describeChange(previousIsr, state), _ -> new ArrayList<>())
                            .add(topic.name() + "-" + index);
                }
            }
        }
        partitionsByChange.forEach((change, names) -> LOG.info(
                "The ISR changed {} for {} partitions: {}{}",
                change,
                names.size(),
                String.join(", ", names.subList(0, Math.min(names.size(), MAX_LISTED_PARTITIONS))),
                names.size() > MAX_LISTED_PARTITIONS ? ", ..." : ""));
    }

    private static boolean isReportedBy(int brokerId, PartitionState state) {
        return state.leaderId() == brokerId
                || (state.leaderId() == PartitionState.NO_LEADER
                        && state.replicas().contains(brokerId));
    }

    private static String describeChange(List<Integer> previousIsr, PartitionState state) {
        return "from " + new TreeSet<>(previousIsr) + " to " + new TreeSet<>(state.isr())
                + (state.isr().size() < state.minIsrSize() ? ", below min.insync.replicas," : "");
    }
}
