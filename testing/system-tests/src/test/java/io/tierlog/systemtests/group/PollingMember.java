package io.tierlog.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A stock consumer in a group, which polls on its own thread and commits what it has read. */
final class PollingMember implements AutoCloseable, ConsumerRebalanceListener {
    private static final Logger LOG = LoggerFactory.getLogger(PollingMember.class);

    /** The ways in which the stock consumer takes part in a group. */
    enum Protocol {
        EAGER(Map.of(
                "group.protocol",
                "classic",
                "heartbeat.interval.ms",
                200,
                "partition.assignment.strategy",
                RangeAssignor.class.getName())),
        COOPERATIVE(Map.of(
                "group.protocol",
                "classic",
                "heartbeat.interval.ms",
                200,
                "partition.assignment.strategy",
                CooperativeStickyAssignor.class.getName())),
        UNIFORM(Map.of("group.protocol", "consumer")),
        RANGE(Map.of("group.protocol", "consumer", "group.remote.assignor", "range"));

        @SuppressWarnings("ImmutableEnumChecker") // Map.of is immutable.
        private final Map<String, Object> settings;

        Protocol(Map<String, Object> settings) {
            this.settings = settings;
        }

        Map<String, Object> createSettings(String groupId) {
            Map<String, Object> properties = new HashMap<>(settings);
            properties.putAll(
                    Map.of("group.id", groupId, "enable.auto.commit", false, "auto.offset.reset", "earliest"));
            properties.putAll(Map.of("fetch.max.wait.ms", 50, "max.poll.records", 20, "metadata.max.age.ms", 1000));
            return properties;
        }
    }

    /** What all members of a group have read and had acknowledged. */
    static final class History {
        final Set<String> values = ConcurrentHashMap.newKeySet();
        final Map<TopicPartition, Long> acknowledgedOffsets = new ConcurrentHashMap<>();
        final AtomicLong commitCount = new AtomicLong();
        final List<String> violations = new CopyOnWriteArrayList<>();
    }

    private final KafkaConsumer<String, String> consumer;
    private final History history;
    private final Thread thread;
    private final Set<TopicPartition> assignment = ConcurrentHashMap.newKeySet();
    private final AtomicInteger revocationCount = new AtomicInteger();
    private final Map<TopicPartition, Long> offsetsAtAssignment = new HashMap<>();
    private final Map<TopicPartition, OffsetAndMetadata> uncommittedOffsets = new HashMap<>();
    private volatile boolean stopped;

    PollingMember(TestClients clients, Map<String, Object> settings, String topic, History history) {
        this(clients, settings, history, (consumer, listener) -> consumer.subscribe(List.of(topic), listener));
    }

    PollingMember(
            TestClients clients,
            Map<String, Object> settings,
            History history,
            BiConsumer<KafkaConsumer<String, String>, ConsumerRebalanceListener> subscriber) {
        this.consumer = clients.createConsumer(settings);
        this.history = history;
        this.thread = Thread.ofPlatform().daemon().start(() -> {
            try (consumer) {
                subscriber.accept(consumer, this);
                while (!stopped) {
                    processRecords(consumer.poll(Duration.ofMillis(50)));
                }
            } catch (RuntimeException e) {
                history.violations.add(e.toString());
            }
        });
    }

    /** Waits until each of {@code partitionCount} partitions has one owner, and the owners' counts differ by at most one. */
    static void waitForBalance(int partitionCount, PollingMember... members) throws IOException, InterruptedException {
        Conditions.waitUntil("the members share " + partitionCount + " partitions", () -> {
            List<Set<TopicPartition>> assignments =
                    Stream.of(members).map(PollingMember::getAssignment).toList();
            assertThat(members[0].history.violations).isEmpty();
            return assignments.stream().mapToInt(Set::size).sum() == partitionCount
                    && assignments.stream().flatMap(Set::stream).distinct().count() == partitionCount
                    && assignments.stream()
                            .allMatch(partitions -> partitions.size() >= partitionCount / members.length
                                    && partitions.size() <= Math.ceilDiv(partitionCount, members.length));
        });
    }

    Set<TopicPartition> getAssignment() {
        return Set.copyOf(assignment);
    }

    int getRevocationCount() {
        return revocationCount.get();
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        assignment.addAll(partitions);
        partitions.forEach(partition ->
                offsetsAtAssignment.put(partition, history.acknowledgedOffsets.getOrDefault(partition, 0L)));
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        partitions.forEach(assignment::remove);
        partitions.forEach(uncommittedOffsets::remove);
        revocationCount.addAndGet(partitions.size());
    }

    @Override
    public void close() {
        stopped = true;
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void processRecords(ConsumerRecords<String, String> records) {
        for (ConsumerRecord<String, String> record : records) {
            history.values.add(record.value());
            Long acknowledgedOffset =
                    offsetsAtAssignment.remove(new TopicPartition(record.topic(), record.partition()));
            if (acknowledgedOffset != null && record.offset() < acknowledgedOffset) {
                history.violations.add(
                        "Resumed at %s, below the acknowledged offset=%d".formatted(record, acknowledgedOffset));
            }
        }
        // A failed commit is repeated with the positions of the partitions that the member still owns.
        uncommittedOffsets.putAll(records.nextOffsets());
        if (uncommittedOffsets.isEmpty()) {
            return;
        }
        try {
            consumer.commitSync(Map.copyOf(uncommittedOffsets));
            uncommittedOffsets.forEach(
                    (partition, offset) -> history.acknowledgedOffsets.merge(partition, offset.offset(), Math::max));
            uncommittedOffsets.clear();
            history.commitCount.incrementAndGet();
        } catch (CommitFailedException | RebalanceInProgressException e) {
            LOG.debug("The commit overlapped a rebalance", e);
        }
    }
}
