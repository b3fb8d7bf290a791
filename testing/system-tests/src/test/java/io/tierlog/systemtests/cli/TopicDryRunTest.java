package io.tierlog.systemtests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TopicDryRunTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void listsRecordsThatCompactionOrRetentionAfterTheUploadMayRemove() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic("events", 1, (short) 3));
        clients.produceValues(new TopicPartition("events", 0), List.of("first", "second", "third"));

        for (String setting : List.of("cleanup.policy=compact", "retention.ms=1", "retention.bytes=0")) {
            assertThat(previewEndOffset(setting)).as(setting).isEqualTo(3);
        }
        assertThat(previewEndOffset("retention.ms=3600000")).isZero();
        assertThat(cluster.runCommand(
                                "topic", "alter", "--topic=events", "--config=cleanup.policy=compact", "--dry-run")
                        .requireSuccess()
                        .stdout())
                .contains("compaction cannot be undone")
                .doesNotContain("no record");

        cluster.runCommand("hold", "create", "--topic=events", "--from=2", "--name=audit")
                .requireSuccess();
        assertThat(previewEndOffset("cleanup.policy=compact")).isEqualTo(2);
    }

    private long previewEndOffset(String setting) throws Exception {
        return cluster.runCommand("topic", "alter", "--topic=events", "--config=" + setting, "--dry-run", "--json")
                .requireSuccess()
                .parseJson()
                .at("/partitions/0/endOffset")
                .asLong(0);
    }
}
