package io.tierlog.benchmark.load;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;

/** Creates topics and reads their offsets. Thread-safe. */
public final class TopicAdmin implements AutoCloseable {
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(200);
    private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(20);
    private static final int CALL_TIMEOUT_MS = 10_000;

    private final Admin admin;

    public TopicAdmin(LoadConfig config) {
        admin = Admin.create(config.getClientProperties());
    }

    /** Creates the topic, unless it exists. It first waits for the brokers of a new cluster to register. */
    public void createTopic(String topic, int partitionCount, int replicationFactor, Map<String, String> settings)
            throws InterruptedException {
        NewTopic newTopic = new NewTopic(topic, partitionCount, (short) replicationFactor).configs(settings);
        try {
            long startNanos = System.nanoTime();
            while (admin.describeCluster().nodes().get().size() < replicationFactor
                    && System.nanoTime() - startNanos < REGISTRATION_TIMEOUT.toNanos()) {
                Thread.sleep(RETRY_BACKOFF);
            }
            admin.createTopics(List.of(newTopic)).all().get();
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof TopicExistsException)) {
                throw new IllegalStateException("Cannot create topic=%s: %s".formatted(topic, e.getCause()), e);
            }
        }
    }

    /** Returns the offsets as soon as every leader answers. */
    public Map<TopicPartition, Long> waitForOffsets(List<TopicPartition> partitions, OffsetSpec spec, Duration timeout)
            throws InterruptedException {
        return retryCall("ListOffsets", partitions.getFirst().topic(), timeout, () -> listOffsets(partitions, spec));
    }

    /** Returns the first replica of each partition, in partition order, as soon as the brokers know the topic. */
    List<Integer> waitForPreferredLeaders(String topic, Duration timeout) throws InterruptedException {
        return retryCall(
                "DescribeTopics",
                topic,
                timeout,
                () -> admin.describeTopics(List.of(topic)).allTopicNames().get().values().stream()
                        .flatMap(description -> description.partitions().stream())
                        .map(partition -> partition.replicas().getFirst().id())
                        .toList());
    }

    private interface AdminCall<T> {
        T getResult() throws InterruptedException, ExecutionException;
    }

    private static <T> T retryCall(String operation, String topic, Duration timeout, AdminCall<T> call)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return call.getResult();
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof RetriableException)
                        || System.nanoTime() - startNanos > timeout.toNanos()) {
                    throw new IllegalStateException(
                            "%s failed for topic=%s: %s".formatted(operation, topic, e.getCause()), e);
                }
                Thread.sleep(RETRY_BACKOFF);
            }
        }
    }

    Map<TopicPartition, Long> listOffsets(List<TopicPartition> partitions, OffsetSpec spec)
            throws InterruptedException, ExecutionException {
        Map<TopicPartition, OffsetSpec> request =
                partitions.stream().collect(Collectors.toMap(partition -> partition, partition -> spec));
        Map<TopicPartition, Long> offsets = new HashMap<>();
        admin.listOffsets(request, new ListOffsetsOptions().timeoutMs(CALL_TIMEOUT_MS))
                .all()
                .get()
                .forEach((partition, result) -> offsets.put(partition, result.offset()));
        return offsets;
    }

    /** Returns whether every replica of the topics is in sync; nothing if the cluster does not answer. */
    public Optional<Boolean> checkReplicasInSync(List<String> topics) throws InterruptedException {
        try {
            return Optional.of(admin.describeTopics(topics).allTopicNames().get().values().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .allMatch(partition ->
                            partition.isr().size() == partition.replicas().size()));
        } catch (ExecutionException e) {
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
