package io.tierlog.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.PartitionProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ProgressTableTest {
    private static final LogPosition COMMITTED_END = new LogPosition(0, 100);
    private static final LogPosition STORED_END = new LogPosition(0, 60);

    @Test
    void recordsOnlyTheProgressThatRequiresIt() {
        TestCluster cluster = new TestCluster(3);
        PartitionId timely = cluster.createPartition(1, 2, 3);
        PartitionId late = cluster.createPartition(1, 2, 3);
        cluster.reportProgress(timely, COMMITTED_END, STORED_END, false);
        cluster.reportProgress(late, COMMITTED_END, STORED_END, true);
        cluster.runOperation(EntryBuilder::recordProgress);

        assertThat(cluster.image.committedLogs().keySet()).containsExactly(late);
        assertThat(cluster.image.getCommittedLog(late).getEndPosition()).isEqualTo(COMMITTED_END);
        assertThat(cluster.image.tail().confirmedEnds()).containsExactly(Map.entry(late, STORED_END));
        assertThat(cluster.sendRequest(
                                new ControllerRequest.DescribeEndOffsets(List.of(timely.topicId(), new UUID(9, 9))))
                        .topics())
                .containsExactly(new ControllerRequest.TopicEndOffsets(timely.topicId(), List.of(100L)));
    }

    @Test
    void recordsTheProgressOfAPartitionThatLosesItsLastLeader() {
        TestCluster cluster = new TestCluster(3);
        PartitionId partitionId = cluster.createPartition(1);
        cluster.reportProgress(partitionId, COMMITTED_END, STORED_END, false);
        cluster.setStatus(BrokerRegistration.Status.FENCED, 1);
        cluster.runOperation(EntryBuilder::recordProgress);

        assertThat(cluster.image.getCommittedLog(partitionId).getEndPosition()).isEqualTo(COMMITTED_END);
        assertThat(cluster.image.findStoredEndOffset(partitionId)).isEqualTo(STORED_END.endOffset());
    }

    @Test
    void dividesAnEntryByTheBrokerCountAndStarvesNoPartition() {
        TestCluster cluster = new TestCluster(150);
        UUID topicId = cluster.createTopic("events", 1_200, 3).topicId();
        List<Integer> recordedCounts = new ArrayList<>();
        for (int tick = 1; tick <= 3; tick++) {
            LogPosition committedEnd = new LogPosition(0, tick);
            cluster.sendRequest(ControllerRequest.ReportProgress.fromEntries(IntStream.range(0, 1_200)
                    .mapToObj(index -> new PartitionProgress(
                            new PartitionId(topicId, index), committedEnd, LogPosition.EMPTY, true))
                    .toList()));
            cluster.runOperation(EntryBuilder::recordProgress);
            recordedCounts.add(cluster.image.committedLogs().size());
        }
        assertThat(recordedCounts).containsExactly(500, 1_000, 1_200);
    }

    @Test
    void refusesATruncatedReport() {
        TestCluster cluster = new TestCluster(1);
        TestCluster.assertRefused(
                Errors.INVALID_REQUEST, () -> cluster.sendRequest(new ControllerRequest.ReportProgress(new byte[44])));
    }
}
