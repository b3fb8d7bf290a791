package io.tierlog.benchmark.group;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Times the rebalances of one group of stock consumers, and checks that no partition ever has two owners. */
public final class RebalanceBenchmark implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(5);

    /** The ways in which a consumer takes part in a group. */
    public enum Protocol {
        EAGER,
        COOPERATIVE,
        CONSUMER
    }

    /**
     * The times from a member's first poll until every partition has one owner and the owners' counts differ by at most one.
     *
     * @param startMs after the last of all members but one, which start together
     * @param joinMs after one more member, which joins the stable group
     */
    public record Result(long startMs, long joinMs) {}

    private final Map<String, Object> settings = new HashMap<>();
    private final String topic;
    private final int partitionCount;
    private final List<Member> members = new ArrayList<>();
    private final Map<TopicPartition, Member> owners = new ConcurrentHashMap<>();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    public RebalanceBenchmark(String bootstrapServers, String topic, int partitionCount, Protocol protocol) {
        this.topic = topic;
        this.partitionCount = partitionCount;
        settings.putAll(Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "group.id",
                topic + "-" + UUID.randomUUID(),
                "enable.auto.commit",
                false));
        if (protocol == Protocol.CONSUMER) {
            settings.put("group.protocol", "consumer");
        } else {
            settings.put("heartbeat.interval.ms", 1000);
            settings.put(
                    "partition.assignment.strategy",
                    List.of(protocol == Protocol.EAGER ? RangeAssignor.class : CooperativeStickyAssignor.class));
        }
    }

    public Result measureRebalances(int memberCount) throws InterruptedException {
        return new Result(addMembers(memberCount - 1), addMembers(1));
    }

    @Override
    public void close() {
        members.forEach(member -> member.consumer.wakeup());
        members.forEach(member -> member.completion.join());
    }

    /** Starts {@code count} members, and returns the milliseconds from the start of the last one until the group is balanced. */
    private long addMembers(int count) throws InterruptedException {
        List<Member> newMembers = Stream.generate(Member::new).limit(count).toList();
        members.addAll(newMembers);
        newMembers.forEach(member -> Thread.ofPlatform().daemon().start(member::pollRecords));
        long startNanos = System.nanoTime();
        while (!isBalanced()) {
            RuntimeException cause = failure.get();
            if (cause != null) {
                throw new IllegalStateException("A member failed", cause);
            }
            if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                throw new IllegalStateException(
                        "The group is not balanced after %s: ownedPartitionCount=%d".formatted(TIMEOUT, owners.size()));
            }
            Thread.sleep(CHECK_INTERVAL);
        }
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    private boolean isBalanced() {
        IntSummaryStatistics counts =
                members.stream().mapToInt(member -> member.ownedCount.get()).summaryStatistics();
        return failure.get() == null && counts.getSum() == partitionCount && counts.getMax() - counts.getMin() <= 1;
    }

    private final class Member implements ConsumerRebalanceListener {
        private final KafkaConsumer<byte[], byte[]> consumer =
                new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        private final AtomicInteger ownedCount = new AtomicInteger();
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            for (TopicPartition partition : partitions) {
                if (owners.put(partition, this) != null) {
                    throw new IllegalStateException("partition=%s has two owners".formatted(partition));
                }
            }
            ownedCount.addAndGet(partitions.size());
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            ownedCount.addAndGet(-partitions.size());
            partitions.forEach(owners::remove);
        }

        private void pollRecords() {
            try (consumer) {
                consumer.subscribe(List.of(topic), this);
                while (failure.get() == null) {
                    consumer.poll(Duration.ofMillis(100));
                }
            } catch (WakeupException e) {
                // The benchmark has ended.
            } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
            } finally {
                completion.complete(true);
            }
        }
    }
}
