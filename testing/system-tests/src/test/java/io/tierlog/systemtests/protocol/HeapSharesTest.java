package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Fills, on one broker with 1 GiB, every heap share except those of the index caches and of compaction. */
class HeapSharesTest {
    private static final int PRODUCERS_PER_REQUEST = 25;
    private static final int PRODUCED_PARTITION_COUNT = 1000;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    @Test
    void servesClientsWhileTheSharesAreFullTogether() throws Exception {
        ProcessBudget budget = ProcessBudget.divideLimits(
                640 << 20,
                384 << 20,
                ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                        .getMaxFileDescriptorCount(),
                2);
        TestClients clients = cluster.start();
        RequestLimits broker = new RequestLimits(cluster.getLayout().getAddress(NodeName.nameBroker(1)));
        MemoryLimits memory = new MemoryLimits(broker, clients, budget);
        clients.createTopic(new NewTopic(RequestLimits.TOPIC.name(), 8000, (short) 1)
                .configs(Map.of("remote.ack.enable", "false")));

        repeatUntilRefused(index -> clients.getAdmin()
                .createTopics(List.of(new NewTopic("settings-" + index, 1, (short) 1)
                        .configs(Map.of("leader.replication.throttled.replicas", "x".repeat(32_000)))))
                .all());
        repeatUntilRefused(index -> clients.getAdmin()
                .alterClientQuotas(IntStream.range(index * 1000, (index + 1) * 1000)
                        .mapToObj(HeapSharesTest::createQuota)
                        .toList())
                .all());
        GroupLimits groups = new GroupLimits(broker, budget);
        groups.waitForCoordinators();
        groups.listLimits().getLast().verifyLimit();
        while (memory.readMetric("producer_state_evictions_total") == 0) {
            addProducers(broker);
        }

        memory.verifyLimits();
    }

    private static void repeatUntilRefused(IntFunction<Future<?>> change) {
        assertThatThrownBy(() -> {
                    for (int index = 0; index < 120; index++) {
                        change.apply(index).get();
                    }
                })
                .isInstanceOf(ExecutionException.class)
                .hasCauseInstanceOf(PolicyViolationException.class);
    }

    private static ClientQuotaAlteration createQuota(int index) {
        String name = "ж%0511d".formatted(index);
        return new ClientQuotaAlteration(
                new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, name, ClientQuotaEntity.CLIENT_ID, name)),
                List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 1e6)));
    }

    private static void addProducers(RequestLimits broker) throws Exception {
        ProduceRequestData request = RequestLimits.TOPIC.createProduce(0, RawTopic.createBatch("value"));
        var batches = request.topicData().iterator().next().partitionData();
        for (int count = 0; count < PRODUCERS_PER_REQUEST; count++) {
            InitProducerIdResponseData producer =
                    broker.callBroker(new InitProducerIdRequestData().setTransactionalId(null), 4);
            MemoryRecords batch = MemoryRecords.withIdempotentRecords(
                    Compression.NONE,
                    producer.producerId(),
                    producer.producerEpoch(),
                    0,
                    RawTopic.createRecords("value"));
            IntStream.range(0, PRODUCED_PARTITION_COUNT)
                    .forEach(index -> batches.add(new ProduceRequestData.PartitionProduceData()
                            .setIndex(index)
                            .setRecords(batch)));
        }
        assertThat(broker.sendProduce(request)).isEqualTo(Errors.NONE);
    }
}
