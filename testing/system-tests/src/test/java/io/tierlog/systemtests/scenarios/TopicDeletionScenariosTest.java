package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The clean-up of a deleted topic. */
class TopicDeletionScenariosTest extends ScenarioFixture {
    @BeforeEach
    void disableDeletionDelay() {
        cluster.setNodeSetting("deletion.delay.ms", "0");
    }

    @Test
    void deletesATopicDespiteFailures() throws Exception {
        startWithTopic(1, Map.of());
        traffic.produceRecords(PARTITION, 3 * SEGMENT_RECORD_COUNT);
        TopicPartition deletedPartition = createTopic("deleted", 1, Map.of()).getFirst();
        traffic.produceRecords(deletedPartition, 60 * SEGMENT_RECORD_COUNT);
        flushAndEvict(deletedPartition.topic());

        // A segment of this size takes a multipart upload, whose second part never completes.
        setTopicSetting(deletedPartition.topic(), "segment.bytes", 16 << 20);
        bucket.setRules(
                FaultRule.injectFault(Fault.STALL).withUriPattern("partNumber=2"),
                FaultRule.injectFault(Fault.SERVER_ERROR)
                        .withMethod("POST")
                        .withUriPattern("\\?delete")
                        .withMaxCount(2),
                FaultRule.injectFault(Fault.THROTTLE)
                        .withMethod("DELETE")
                        .withUriPattern("uploadId")
                        .withMaxCount(2));
        traffic.produceRecords(deletedPartition, 18_000);
        bucket.waitForFaults(Fault.STALL, 1);
        assertThat(cluster.listIncompleteUploads()).isNotEmpty();
        NodeName leader = view.findLeader(deletedPartition);
        clients.getAdmin().deleteTopics(List.of(deletedPartition.topic())).all().get();
        view.killNodes(leader);

        waitUntil(
                "nothing of the topic is in the bucket",
                () -> bucket.listKeys(deletedPartition.topic()).isEmpty()
                        && cluster.listIncompleteUploads().isEmpty());
        assertThat(bucket.getFaultCount(Fault.SERVER_ERROR)).isEqualTo(2);
        assertThat(bucket.getFaultCount(Fault.THROTTLE)).isEqualTo(2);
        verifyHistory();
        assertThat(view.listReplicas(leader, deletedPartition.topic())).isEmpty();
    }
}
