package io.tierlog.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class PartitionIndexTest {
    @Test
    void equalsAScanOfEachImageInAnyOrder() {
        TestCluster cluster = new TestCluster(4);
        Random random = new Random(1);
        List<MetadataImage> images = new ArrayList<>();
        for (int step = 0; step < 40; step++) {
            Topic topic = cluster.createTopic("topic-" + step, 1 + random.nextInt(100), 1 + random.nextInt(3));
            images.add(cluster.image);
            cluster.sendRequest(new ControllerRequest.CreatePartitions(
                    topic.topicId(), topic.partitions().size() + 3, List.of(), false));
            int brokerId = 1 + random.nextInt(4);
            cluster.setStatus(BrokerRegistration.Status.FENCED, brokerId);
            images.add(cluster.image);
            cluster.setStatus(BrokerRegistration.Status.ACTIVE, brokerId);
            PartitionId first = new PartitionId(topic.topicId(), 0);
            if (cluster.getState(first).hasWritableLeader()) {
                cluster.proposeIsr(first, cluster.getState(first).replicas().toArray(Integer[]::new));
            }
            images.add(cluster.image);
        }
        Collections.shuffle(images, random);

        PartitionIndex index = new PartitionIndex();
        int displacedCount = 0;
        for (MetadataImage image : images) {
            index.followImage(image);
            Map<PartitionId, PartitionState> states = new TreeMap<>();
            image.forEachPartition((partitionId, partition) -> states.put(partitionId, partition.state()));
            assertThat(index.listWithoutWritableLeader())
                    .isEqualTo(filterIds(states, state -> !state.hasWritableLeader()));
            assertThat(index.listWithNonPreferredLeader())
                    .isEqualTo(filterIds(
                            states,
                            state -> state.isr().contains(state.replicas().getFirst())
                                    && state.leaderId() != state.replicas().getFirst()));
            assertThat(index.copyLeaderCounts().getOrDefault(1, 0))
                    .isEqualTo(filterIds(states, state -> state.leaderId() == 1).size());
            assertThat(index.getPreferredCount(1))
                    .isEqualTo(filterIds(states, state -> state.replicas().getFirst() == 1)
                            .size());
            displacedCount += index.listWithNonPreferredLeader().size();
        }
        assertThat(displacedCount).isPositive();
    }

    private static List<PartitionId> filterIds(
            Map<PartitionId, PartitionState> states, Predicate<PartitionState> filter) {
        return states.keySet().stream()
                .filter(partitionId -> filter.test(states.get(partitionId)))
                .toList();
    }
}
