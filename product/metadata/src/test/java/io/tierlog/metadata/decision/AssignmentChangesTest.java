package io.tierlog.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.AssignmentChanges;
import io.tierlog.metadata.AssignmentSnapshot;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AssignmentChangesTest {
    private final TestCluster cluster = new TestCluster(4);

    @Test
    void leadsFromEachSnapshotToEachLaterOne() {
        Random random = new Random(1);
        List<AssignmentSnapshot> snapshots = new ArrayList<>();
        for (int step = 0; step < 30; step++) {
            List<Topic> topics = cluster.image.listVisibleTopics();
            Topic topic = topics.isEmpty() ? null : topics.get(random.nextInt(topics.size()));
            switch (topic == null ? 0 : random.nextInt(6)) {
                case 0, 1 -> cluster.createTopic("topic-" + step, 1 + random.nextInt(8), 3);
                case 2 ->
                    cluster.sendRequest(new ControllerRequest.CreatePartitions(
                            topic.topicId(), topic.partitions().size() + 2, List.of(), false));
                case 3 -> cluster.sendRequest(new ControllerRequest.DeleteTopic(topic.topicId()));
                case 4 ->
                    cluster.changeSetting(
                            new PartitionId(topic.topicId(), 0), "segment.ms", Integer.toString(60_000 + step));
                default -> cluster.restartBrokers(1 + random.nextInt(4));
            }
            AssignmentSnapshot later = AssignmentSnapshot.fromImage(cluster.image);
            for (AssignmentSnapshot base : snapshots) {
                assertThat(AssignmentChanges.computeChanges(base, later).applyChanges(base))
                        .isEqualTo(later);
            }
            snapshots.add(later);
        }
    }

    @Test
    void omitsUnchangedPartitionsAndAppliesToNoOtherBase() {
        cluster.createTopic("large", 1_000, 3);
        AssignmentSnapshot base = AssignmentSnapshot.fromImage(cluster.image);
        cluster.createTopic("small", 2, 3);
        AssignmentChanges changes = AssignmentChanges.computeChanges(base, AssignmentSnapshot.fromImage(cluster.image));
        assertThat(changes.countEntries()).isEqualTo(3);

        cluster.createTopic("later", 1, 3);
        AssignmentSnapshot nextBase = AssignmentSnapshot.fromImage(cluster.image);
        assertThat(changes.applyChanges(nextBase)).isEqualTo(nextBase);
    }
}
