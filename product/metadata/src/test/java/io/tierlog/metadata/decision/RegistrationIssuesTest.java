package io.tierlog.metadata.decision;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tierlog.common.PartitionId;
import io.tierlog.simulatedio.ExpectedFailure;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** An open bug of broker registration. */
class RegistrationIssuesTest {
    @Test
    @ExpectedFailure("A retired machine that boots takes its node.id from the running replacement")
    void keepsTheRegistrationOfARunningReplacement() {
        TestCluster cluster = new TestCluster(3);
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        UUID retiredDirectoryId = cluster.image.getBroker(3).directoryId();
        cluster.eraseBrokers(3);
        cluster.proposeIsr(partitionId, 1, 2, 3);
        UUID replacementDirectoryId = cluster.image.getBroker(3).directoryId();

        // The replacement still sends heartbeats. A refusal is a correct outcome.
        var _ = catchThrowable(() -> cluster.registerBroker(cluster.createStart(3, retiredDirectoryId, null, false)));

        assertPromise(() -> assertThat(cluster.image.getBroker(3).directoryId()).isEqualTo(replacementDirectoryId));
    }
}
