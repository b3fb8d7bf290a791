package io.tierlog.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.node.JvmOptions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

class TemporaryDirectoryTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    /** A missing directory fails the unpacking of a library as a noexec mount fails its loading, and needs no privilege. */
    @Test
    void compressesWithoutAUsableTemporaryDirectory() throws Exception {
        Path notADirectory = Files.createFile(cluster.getDirectory().getPath().resolve("file"));
        assertRoundTripWithCodecs(notADirectory.resolve("tmp"));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void killedBrokerLeavesNoTemporaryFile() throws Exception {
        Path temporaryDirectory =
                Files.createDirectory(cluster.getDirectory().getPath().resolve("tmp"));
        assertRoundTripWithCodecs(temporaryDirectory);
        cluster.killNodes(NodeName.nameBroker(1));
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    private void assertRoundTripWithCodecs(Path temporaryDirectory) throws Exception {
        TestClients clients = cluster.setBrokerCount(1).setControllerCount(1).start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1).configs(Map.of("local.retention.ms", "0")));
        cluster.stopNodes(NodeName.nameBroker(1));
        cluster.setEnvironmentVariable(
                JvmOptions.EXTRA_OPTIONS_VARIABLE,
                TestCluster.NODE_ENVIRONMENT.get(JvmOptions.EXTRA_OPTIONS_VARIABLE) + " -Djava.io.tmpdir="
                        + temporaryDirectory.toAbsolutePath());
        cluster.startNodes(NodeName.nameBroker(1));

        List<String> codecs = List.of("none", "zstd", "snappy", "lz4");
        for (String codec : codecs) {
            try (KafkaProducer<String, String> producer = clients.createProducer(Map.of("compression.type", codec))) {
                producer.send(new ProducerRecord<>(PARTITION.topic(), codec.repeat(1000)))
                        .get(1, TimeUnit.MINUTES);
            }
        }
        clients.flushAndEvict(PARTITION.topic());

        assertThat(clients.readValues(PARTITION))
                .isEqualTo(codecs.stream().map(codec -> codec.repeat(1000)).toList());
    }
}
