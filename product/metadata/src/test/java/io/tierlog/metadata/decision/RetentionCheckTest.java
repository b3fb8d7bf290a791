package io.tierlog.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetentionCheckTest {
    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partition = cluster.createPartition(1, 2, 3);

    @BeforeEach
    void uploadSegmentsOf100Bytes() {
        for (long endOffset = 10; endOffset <= 40; endOffset += 10) {
            cluster.uploadSegment(partition, endOffset);
        }
    }

    @Test
    void measuresAgeFromItsOwnCommitTime() {
        cluster.changeSetting(partition, "retention.ms", "5000");
        long commitTimeMs = cluster.image.clusterTimeMs();

        cluster.runOperation(entry -> entry.advanceClusterTime(commitTimeMs + 4999));
        TestCluster.assertRefused(Errors.POLICY_VIOLATION, () -> expireSegments(20, 40, 0));
        cluster.runOperation(entry -> entry.advanceClusterTime(commitTimeMs + 5000));
        TestCluster.assertRefused(Errors.INVALID_REQUEST, () -> expireSegments(25, 40, 0));
        expireSegments(20, 40, 0);

        assertThat(cluster.getRemoteLog(partition).logStartOffset()).isEqualTo(20);
    }

    @Test
    void countsBacklogThatHasBeenUploadedMeanwhileOnce() {
        cluster.changeSetting(partition, "retention.bytes", "250");

        TestCluster.assertRefused(Errors.POLICY_VIOLATION, () -> expireSegments(20, 30, 149));
        expireSegments(20, 30, 150);

        assertThat(cluster.getRemoteLog(partition).logStartOffset()).isEqualTo(20);
    }

    private void expireSegments(long offset, long backlogStartOffset, long backlogBytes) {
        cluster.sendRequest(new ControllerRequest.ExpireSegments(
                new ControllerRequest.AdvanceLogStart(
                        partition, cluster.getState(partition).leaderEpoch(), offset, -1),
                0,
                backlogStartOffset,
                backlogBytes));
    }
}
