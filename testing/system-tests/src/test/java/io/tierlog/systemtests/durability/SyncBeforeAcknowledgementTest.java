package io.tierlog.systemtests.durability;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.durability.SystemCallTrace.Descriptor;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Traces the system calls of all brokers, and compares the order of each record's syncs with that of its response. */
@Tag("external")
class SyncBeforeAcknowledgementTest {
    private static final String TOPIC = "traced";
    private static final int BROKER_COUNT = 3;
    private static final int RECORDS_PER_PARTITION = 100;

    private static final int LARGE_RECORDS_PER_PARTITION = 10;

    /** Enough for a batch to bypass the WAL, so that the sync of its segment file counts. */
    private static final int LARGE_PADDING_BYTES = 140_000;

    /** Delays some file writes, so that each replica is sometimes the last one and a missing wait would show. */
    private static final String WRITE_DELAY = "inject=pwrite64:delay_enter=20000:when=2+3";

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private record Acknowledgement(int partition, long offset, String value) {}

    private TestClients clients;
    private Uuid topicId;

    @Test
    void syncsOnEveryIsrMemberBeforeTheResponse() throws Exception {
        // A response that also waits for the bucket would hide a missing wait for a sync.
        clients = cluster.useLocalAcknowledgements()
                .setBrokerCount(BROKER_COUNT)
                .setControllerCount(1)
                .start();
        // With a minimum of 3, no response is due to a smaller ISR, however much the tracer slows a broker.
        clients.createTopic(
                new NewTopic(TOPIC, BROKER_COUNT, (short) BROKER_COUNT).configs(Map.of("min.insync.replicas", "3")));
        topicId = clients.getAdmin()
                .describeTopics(List.of(TOPIC))
                .allTopicNames()
                .get()
                .get(TOPIC)
                .topicId();
        produceRecords("all", "warm-up", RECORDS_PER_PARTITION, 0);

        List<Long> pids = new ArrayList<>();
        for (NodeName broker : cluster.listNodes(NodeName.Kind.BROKER)) {
            pids.add(cluster.getDirectory()
                    .getNode(broker)
                    .findProcess()
                    .orElseThrow()
                    .pid());
        }
        Path traceFile = cluster.getDirectory().getPath().resolve("system-calls.txt");
        Process tracer = startTracer(pids, traceFile);
        Set<Descriptor> synchronousDescriptors = listSynchronousDescriptors(pids);
        List<Acknowledgement> allReplicaAcknowledgements =
                produceRecords("all", "all-replicas", RECORDS_PER_PARTITION, 0);
        List<Acknowledgement> largeAcknowledgements =
                produceRecords("all", "large", LARGE_RECORDS_PER_PARTITION, LARGE_PADDING_BYTES);
        List<Acknowledgement> leaderAcknowledgements = produceRecords("1", "leader-only", RECORDS_PER_PARTITION, 0);
        synchronousDescriptors.addAll(listSynchronousDescriptors(pids));
        tracer.destroy();
        tracer.waitFor();

        SystemCallTrace trace = new SystemCallTrace(traceFile, synchronousDescriptors);
        List<Long> allReplicaSyncCounts = countSyncsBeforeResponses(trace, allReplicaAcknowledgements);
        List<Long> leaderSyncCounts = countSyncsBeforeResponses(trace, leaderAcknowledgements);
        System.out.printf(
                "Responses by the number of brokers that had synced: acks=all %s, acks=1 %s%n",
                countOccurrences(allReplicaSyncCounts), countOccurrences(leaderSyncCounts));
        assertThat(allReplicaSyncCounts)
                .hasSize(BROKER_COUNT * RECORDS_PER_PARTITION)
                .containsOnly((long) BROKER_COUNT);
        assertThat(countSyncsBeforeResponses(trace, largeAcknowledgements))
                .hasSize(BROKER_COUNT * LARGE_RECORDS_PER_PARTITION)
                .containsOnly((long) BROKER_COUNT);
        // The control: acks=1 waits for one sync only, and the trace must be able to show that.
        assertThat(leaderSyncCounts).doesNotContain(0L).anyMatch(count -> count < BROKER_COUNT);
    }

    private Process startTracer(List<Long> pids, Path traceFile) throws IOException, InterruptedException {
        List<String> command =
                new ArrayList<>(List.of(Programs.findProgram("strace"), "-f", "-y", "-xx", "-s", "1048576"));
        command.addAll(List.of("-e", "trace=write,writev,sendto,sendmsg,pwrite64,pwritev,fsync,fdatasync"));
        command.addAll(List.of("-e", WRITE_DELAY, "-e", "signal=none", "-o", traceFile.toString()));
        pids.forEach(pid -> command.addAll(List.of("-p", pid.toString())));
        Path logFile = traceFile.resolveSibling("strace.log");
        Process tracer = cluster.addResource(new ServiceProcess(new ProcessBuilder(command), logFile))
                .getProcess();
        Conditions.waitUntil(
                "strace has attached to every broker, which needs root or kernel.yama.ptrace_scope=0", () -> {
                    String log = Files.readString(logFile);
                    assertThat(tracer.isAlive())
                            .as("strace runs; its output: %s", log)
                            .isTrue();
                    return pids.stream().allMatch(pid -> log.contains("Process " + pid + " attached"));
                });
        return tracer;
    }

    /** One producer for each partition sends one record at a time, so that a response acknowledges exactly one. */
    private List<Acknowledgement> produceRecords(String acks, String label, int recordCount, int paddingBytes)
            throws Exception {
        List<Acknowledgement> acknowledgements = new CopyOnWriteArrayList<>();
        List<Future<?>> producers = new ArrayList<>();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            IntStream.range(0, BROKER_COUNT)
                    .forEach(partition -> producers.add(executor.submit(() -> {
                        try (var producer = clients.createProducer(Map.of("acks", acks, "linger.ms", 0))) {
                            for (int index = 0; index < recordCount; index++) {
                                String value = "<%s %d %d>".formatted(label, partition, index);
                                long offset = producer.send(new ProducerRecord<>(
                                                TOPIC, partition, null, value + " ".repeat(paddingBytes)))
                                        .get()
                                        .offset();
                                acknowledgements.add(new Acknowledgement(partition, offset, value));
                            }
                        }
                        return null;
                    })));
        }
        for (Future<?> producer : producers) {
            producer.get();
        }
        return acknowledgements;
    }

    private List<Long> countSyncsBeforeResponses(SystemCallTrace trace, List<Acknowledgement> acknowledgements)
            throws IOException {
        List<Path> dataDirectories = new ArrayList<>();
        for (NodeName broker : cluster.listNodes(NodeName.Kind.BROKER)) {
            dataDirectories.add(
                    cluster.getDirectory().getNode(broker).getDataDirectory().toRealPath());
        }
        List<Long> counts = new ArrayList<>();
        for (Acknowledgement acknowledgement : acknowledgements) {
            int responseIndex = trace.findSocketWrite(encodeResponse(acknowledgement))
                    .orElseThrow(() -> new AssertionError("The trace has no response for " + acknowledgement));
            counts.add(dataDirectories.stream()
                    .filter(directory -> trace.findCompletedSync(acknowledgement.value(), directory)
                                    .orElse(Integer.MAX_VALUE)
                            < responseIndex)
                    .count());
        }
        return counts;
    }

    /** Returns the part of a Produce response (version 13) from the topic id to the base offset. */
    private String encodeResponse(Acknowledgement acknowledgement) {
        ByteBuffer bytes = ByteBuffer.allocate(31)
                .putLong(topicId.getMostSignificantBits())
                .putLong(topicId.getLeastSignificantBits())
                // The length of a compact array with one element.
                .put((byte) 2)
                .putInt(acknowledgement.partition())
                .putShort(Errors.NONE.code())
                .putLong(acknowledgement.offset());
        return new String(bytes.array(), StandardCharsets.ISO_8859_1);
    }

    private static Set<Descriptor> listSynchronousDescriptors(List<Long> pids) throws IOException {
        Set<Descriptor> descriptors = new HashSet<>();
        for (long pid : pids) {
            descriptors.addAll(SystemCallTrace.listSynchronousDescriptors(pid));
        }
        return descriptors;
    }

    private static Map<Long, Long> countOccurrences(List<Long> values) {
        return values.stream().collect(Collectors.groupingBy(value -> value, TreeMap::new, Collectors.counting()));
    }
}
