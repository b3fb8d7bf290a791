package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Group members of every stock client read a record before the bucket has it, and the only disk then loses that record. */
@Tag("external")
class LostReadTest {
    private static final NodeName BROKER = NodeName.nameBroker(1);
    private static final String TOPIC = "positions";

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setBrokerCount(1).setControllerCount(1);

    private final List<ClientJob> jobs = new ArrayList<>();
    private final List<PrintedRecord> records = new ArrayList<>();

    @Test
    void deliversTheRecordAfterTheSkipToEveryClient() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(TOPIC, 1, (short) 1));
        var producer = cluster.addResource(clients.createProducer(Map.of()));
        var unstoredProducer = cluster.addResource(clients.createProducer(Map.of("acks", "1")));
        unstoredProducer.partitionsFor(TOPIC);
        for (ClientProgram client : ClientProgram.values()) {
            for (String protocol : client.listGroupProtocols()) {
                startMember(client, protocol);
            }
        }
        deliverRecord(producer, "stored");
        NodeName[] controllers = cluster.listNodes(NodeName.Kind.CONTROLLER);
        cluster.killNodes(controllers);
        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.RESET));
        cluster.pauseNodes(BROKER);
        Path oldDisk = cluster.copyDisk(BROKER, "old-data");
        cluster.resumeNodes(BROKER);
        deliverRecord(unstoredProducer, "lost");

        cluster.killNodes(BROKER);
        cluster.replaceDisk(BROKER, oldDisk);
        cluster.getStoreFaults().setRules();
        cluster.startNodes(controllers[0], BROKER);
        deliverRecord(producer, "later");

        assertThat(records).map(PrintedRecord::offset).containsExactly(0L, 1L, 1L + ReadAhead.MARGIN);
        for (ClientJob job : jobs) {
            // A member whose commit has failed reads records again.
            assertThat(job.readOutput().stream().distinct()).as(job.name()).containsExactlyElementsOf(records);
        }
    }

    private void startMember(ClientProgram client, String protocol) throws Exception {
        String group = client + "-" + protocol;
        Map<String, Object> options =
                new HashMap<>(Map.of("topic", TOPIC, "group", group, "protocol", protocol, "count", 1000));
        if (List.of(ClientProgram.CONFLUENT_KAFKA, ClientProgram.KCAT, ClientProgram.KAFKAJS)
                .contains(client)) {
            options.put("isolation.level", "read_uncommitted");
        }
        jobs.add(ClientJob.startJob(
                cluster,
                group,
                client.createProcess("group", Map.of("bootstrap.servers", cluster.getBootstrapServers()), options)));
    }

    /** Writes {@code value}, and waits until every member has printed it. */
    private void deliverRecord(KafkaProducer<String, String> producer, String value) throws Exception {
        var metadata =
                producer.send(new ProducerRecord<>(TOPIC, "truck", value)).get();
        records.add(new PrintedRecord(0, metadata.offset(), metadata.timestamp(), "truck", value));
        for (ClientJob job : jobs) {
            Conditions.waitUntil(
                    "%s has printed value=%s".formatted(job.name(), value),
                    () -> job.readOutput().contains(records.getLast()));
        }
    }
}
