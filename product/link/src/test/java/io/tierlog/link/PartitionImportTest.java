package io.tierlog.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.format.RecordBatches;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.TopicLink;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

class PartitionImportTest {
    @Test
    void reportsAnInvalidBatchAsAProblemOfItsPartition() {
        TopicLink link = new TopicLink(
                "move", new UUID(1, 1), TopicLink.State.FOLLOWING, new TreeMap<>(), new TreeMap<>(), List.of(), null);
        Partition partition = new Partition(
                new PartitionState(
                        List.of(1),
                        List.of(1),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        1,
                        0,
                        0,
                        1,
                        false,
                        false,
                        -1,
                        0,
                        List.of(),
                        null,
                        ReadAhead.INITIAL,
                        false),
                RemoteLog.EMPTY);
        Topic topic = new Topic(
                new UUID(1, 2),
                "orders",
                TopicConfig.parseSettings(Map.of()),
                List.of(partition),
                Topic.NOT_DELETED,
                null,
                List.of(),
                0,
                null,
                0,
                link);
        PartitionImport copy = new PartitionImport(null, Runnable::run, new ImportMeter(0), topic, 0);
        ByteBuffer batch = RecordBatches.createEmptyBatch(0, 1)
                .setInt(Long.BYTES, Integer.MAX_VALUE)
                .nioBuffer();

        assertThat(copy.finishFetch(
                        copy.startFetch(),
                        new FetchResponseData.PartitionData().setRecords(MemoryRecords.readableRecords(batch))))
                .isFalse();
        assertThat(copy.getProblem()).startsWith("Cannot copy from offset=0");
    }
}
