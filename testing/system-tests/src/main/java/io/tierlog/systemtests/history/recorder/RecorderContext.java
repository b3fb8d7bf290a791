package io.tierlog.systemtests.history.recorder;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Failure;
import io.tierlog.systemtests.history.event.Event.Partition;
import io.tierlog.systemtests.history.event.HistoryFile;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** What the client threads of one recording share: the clock, the history file and the partitions. Thread-safe. */
final class RecorderContext {
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);

    /** How long a step after the load may make no progress. The checker reports whatever is missing then. */
    static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(2);

    private final long startNanos = System.nanoTime();
    private final RecorderConfig config;
    private final HistoryFile.Writer writer;
    private final AtomicInteger nextRecordId = new AtomicInteger();
    private final AtomicInteger maxReadRecordId = new AtomicInteger(Event.NONE);
    private final AtomicLong nextCommitId = new AtomicLong();
    private final Map<Integer, Long> acknowledgedEndOffsets = new ConcurrentHashMap<>();
    private final AtomicReference<@Nullable Throwable> recorderFailure = new AtomicReference<>();
    private volatile List<TopicPartition> partitions;
    private volatile boolean loadRunning = true;

    RecorderContext(RecorderConfig config, HistoryFile.Writer writer, List<Partition> partitions) {
        this.config = config;
        this.writer = writer;
        this.partitions = partitions.stream()
                .map(partition -> new TopicPartition(partition.topic(), partition.index()))
                .toList();
        writeEvent(new Event.Header(
                System.currentTimeMillis(), REQUEST_TIMEOUT.toMillis(), partitions.toArray(Partition[]::new)));
    }

    static @Nullable Failure describeOutcome(@Nullable Throwable exception) {
        return exception == null ? null : describeFailure(exception);
    }

    static Failure describeFailure(Throwable exception) {
        if ((exception instanceof ExecutionException || exception instanceof CompletionException)
                && exception.getCause() != null) {
            return describeFailure(exception.getCause());
        }
        return new Failure(
                exception.getClass().getSimpleName(),
                exception instanceof RetriableException,
                exception.getMessage() + (exception.getCause() == null ? "" : ": " + exception.getCause()));
    }

    long getTimeNanos() {
        return System.nanoTime() - startNanos;
    }

    void writeEvent(Event event) {
        try {
            writer.writeEvent(event);
        } catch (IOException failure) {
            // A client library would only log an exception from a callback.
            reportRecorderFailure(failure);
        }
    }

    void writeFailedPoll(String client, long pollStartNanos, Throwable exception) {
        writeEvent(new Event.FailedPoll(client, pollStartNanos, getTimeNanos(), describeFailure(exception)));
    }

    /** Returns a test of whether {@code timeout} has elapsed. */
    BooleanSupplier startTimer(Duration timeout) {
        long deadlineNanos = getTimeNanos() + timeout.toNanos();
        return () -> getTimeNanos() > deadlineNanos;
    }

    void reportRecorderFailure(Throwable failure) {
        recorderFailure.compareAndSet(null, failure);
    }

    void throwRecorderFailure() throws IOException {
        Throwable failure = recorderFailure.get();
        if (failure != null) {
            throw new IOException("The recorder failed, so the history is incomplete: " + failure, failure);
        }
    }

    Map<String, Object> createClientProperties(String client) {
        return createClientProperties(client, config.clientProperties());
    }

    Map<String, Object> createClientProperties(String client, Map<String, String> userProperties) {
        Map<String, Object> properties = new HashMap<>();
        properties.put("client.id", client);
        properties.put("request.timeout.ms", (int) REQUEST_TIMEOUT.toMillis());
        properties.put("socket.connection.setup.timeout.ms", 2000);
        properties.put("socket.connection.setup.timeout.max.ms", 4000);
        properties.put("metadata.max.age.ms", 10_000);
        properties.put("enable.metrics.push", false);
        properties.putAll(userProperties);
        return properties;
    }

    RandomGenerator createRandom(String client) {
        return new SplittableRandom(config.seed() * 31 + client.hashCode());
    }

    /** Makes the clients use a partition that is about to be created. */
    synchronized void addPartition(Partition partition) {
        writeEvent(new Event.PartitionCreation(getTimeNanos(), partition));
        partitions = Stream.concat(
                        partitions.stream(), Stream.of(new TopicPartition(partition.topic(), partition.index())))
                .toList();
    }

    /** Returns the current partitions; a later call may return more. */
    List<TopicPartition> getPartitions() {
        return partitions;
    }

    int getPartitionIndex(TopicPartition partition) {
        return partitions.indexOf(partition);
    }

    int allocateRecordId() {
        return nextRecordId.getAndIncrement();
    }

    int getNextRecordId() {
        return nextRecordId.get();
    }

    int getMaxReadRecordId() {
        return maxReadRecordId.get();
    }

    void addReadRecordId(int recordId) {
        maxReadRecordId.accumulateAndGet(recordId, Math::max);
    }

    long allocateCommitId() {
        return nextCommitId.getAndIncrement();
    }

    /** Returns the highest end offset that an acks=all response has reported. */
    long getAcknowledgedEndOffset(int partitionIndex) {
        return acknowledgedEndOffsets.getOrDefault(partitionIndex, 0L);
    }

    void advanceAcknowledgedEndOffset(int partitionIndex, long endOffset) {
        acknowledgedEndOffsets.merge(partitionIndex, endOffset, Math::max);
    }

    boolean isLoadRunning() {
        return loadRunning;
    }

    void stopLoad() {
        loadRunning = false;
    }
}
