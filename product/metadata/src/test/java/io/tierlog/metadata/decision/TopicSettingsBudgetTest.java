package io.tierlog.metadata.decision;

import static io.tierlog.metadata.decision.TestCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class TopicSettingsBudgetTest {
    private static final String THROTTLED_REPLICAS = "leader.replication.throttled.replicas";
    private static final Map<String, String> LARGE_SETTINGS = Map.of(THROTTLED_REPLICAS, "0:1,".repeat(8191) + "10:1");

    private final TestCluster cluster = new TestCluster(3);

    /** Each topic is charged 64,096 bytes of the 24 MiB. */
    @Test
    void refusesOnlyChangesThatAddLargeSettingsAtTheLimit() {
        IntStream.range(0, 392).forEach(index -> createTopic("large-" + index, LARGE_SETTINGS));
        cluster.image = MetadataCodec.decodeSnapshot(MetadataCodec.encodeSnapshot(cluster.image));

        assertRefused(Errors.POLICY_VIOLATION, () -> createTopic("excess", LARGE_SETTINGS));
        createTopic("small", Map.of("retention.ms", "1000", "cleanup.policy", "compact,delete"));
        assertRefused(Errors.POLICY_VIOLATION, () -> replaceSettings("small", LARGE_SETTINGS));
        replaceSettings("large-0", Map.of());
        replaceSettings("small", LARGE_SETTINGS);
        assertThat(cluster.image.getTopic("large-1").config().explicitSettings())
                .isEqualTo(LARGE_SETTINGS);
    }

    @Test
    void shortensTheLongValuesOfMetadataVersion2() throws IOException {
        createTopic(
                "old",
                Map.of(
                        THROTTLED_REPLICAS,
                        LARGE_SETTINGS.get(THROTTLED_REPLICAS),
                        "follower.replication.throttled.replicas",
                        "0:1,1:2",
                        "retention.ms",
                        "0".repeat(32_000) + "86400000",
                        "min.cleanable.dirty.ratio",
                        "0.25" + "0".repeat(32_000),
                        "cleanup.policy",
                        "compact,".repeat(4000) + "delete"));
        byte[] snapshot = MetadataCodec.encodeSnapshot(cluster.image);
        BlobFormat format =
                new BlobFormat("Metadata", ByteBuffer.wrap(snapshot).getInt(), FeatureLevels.SUPPORTED.maxLevel());
        byte[] oldSnapshot =
                format.withVersion(2).encode(format.decode(snapshot, "snapshot").payload());

        MetadataImage image = MetadataCodec.decodeSnapshot(oldSnapshot);

        assertThat(MetadataCodec.encodeSnapshot(image).length).isLessThan(16 << 10);
        assertThat(image.getTopic("old").config().explicitSettings())
                .isEqualTo(Map.of(
                        THROTTLED_REPLICAS,
                        "*",
                        "follower.replication.throttled.replicas",
                        "0:1,1:2",
                        "retention.ms",
                        "86400000",
                        "min.cleanable.dirty.ratio",
                        "0.25",
                        "cleanup.policy",
                        "compact,delete"));
        assertThat(image.getTopic("old").config())
                .usingRecursiveComparison()
                .ignoringFields("explicitSettings")
                .isEqualTo(cluster.image.getTopic("old").config());
    }

    private void createTopic(String name, Map<String, String> settings) {
        cluster.sendRequest(new ControllerRequest.CreateTopic(name, 1, 1, List.of(), new TreeMap<>(settings), false));
    }

    private void replaceSettings(String name, Map<String, String> settings) {
        cluster.sendRequest(new ControllerRequest.AlterTopicSettings(
                cluster.image.getTopic(name).topicId(), new TreeMap<>(settings), List.of(), true, false));
    }
}
