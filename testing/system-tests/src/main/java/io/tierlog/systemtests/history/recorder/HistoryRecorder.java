package io.tierlog.systemtests.history.recorder;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.QueryKind;
import io.tierlog.systemtests.history.event.Event.Role;
import io.tierlog.systemtests.history.event.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/** Runs stock clients against a cluster, one per thread, and writes their calls to a history file. It judges nothing. */
public final class HistoryRecorder implements AutoCloseable {
    private static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");
    private static final Duration UNLIMITED_LIFETIME = Duration.ofDays(365);
    private static final Duration SHORT_LIFETIME = Duration.ofSeconds(15);
    private static final double THROTTLED_BYTES_PER_SECOND = 1e6;

    private final long startTimeMs = System.currentTimeMillis();
    private final HistoryFile.Writer writer;
    private final String namePrefix;
    private final RecorderContext context;
    private final CompletableFuture<Map<TopicPartition, Long>> finalEndOffsets = new CompletableFuture<>();
    private final CompletableFuture<Map<TopicPartition, Long>> finalRemoteEndOffsets = new CompletableFuture<>();
    private final ConsumerWorkloads consumerWorkloads;
    private final CompactedWorkload compactedWorkload;
    private final TransactionalWorkload transactionalWorkload;
    private final AppendTimeWorkload appendTimeWorkload;
    private final UndoClient undoClient;
    private final AdministrationClient administrationClient;
    private final List<RecordingGroup> groups = new ArrayList<>();
    private final List<Thread> loadThreads = new ArrayList<>();
    private final List<Thread> liveConsumerThreads = new ArrayList<>();

    private interface ClientTask {
        void runTask() throws InterruptedException;
    }

    private interface AdminTask {
        void runTask(RecordingAdmin admin, RandomGenerator random) throws InterruptedException;
    }

    private HistoryRecorder(RecorderConfig config, HistoryFile.Writer writer, List<Event.Partition> partitions) {
        this.writer = writer;
        namePrefix = config.namePrefix();
        context = new RecorderContext(config, writer, partitions);
        consumerWorkloads = new ConsumerWorkloads(context, finalEndOffsets);
        compactedWorkload = new CompactedWorkload(context, namePrefix);
        transactionalWorkload = new TransactionalWorkload(context, namePrefix);
        appendTimeWorkload = new AppendTimeWorkload(context, namePrefix);
        administrationClient = new AdministrationClient(context, namePrefix);
        undoClient = new UndoClient(context, namePrefix);
    }

    /** Creates the topics and starts the load. The cluster must be free of faults until this returns. */
    public static HistoryRecorder startRecording(RecorderConfig config, Path file)
            throws IOException, ExecutionException, InterruptedException {
        try (Admin admin = Admin.create(new HashMap<String, Object>(config.clientProperties()))) {
            List<String> racks = admin.describeCluster().nodes().get().stream()
                    .filter(Node::hasRack)
                    .map(Node::rack)
                    .distinct()
                    .sorted()
                    .toList();
            List<Event.Partition> partitions = RecorderTopics.createTopics(admin, config.namePrefix());
            HistoryRecorder recorder = new HistoryRecorder(config, new HistoryFile.Writer(file), partitions);
            recorder.startProducers(config.recordsPerSecond());
            recorder.startConsumers(racks);
            recorder.startThrottledConsumer(admin);
            recorder.startWorkloads(racks);
            if (config.readerServers() != null) {
                recorder.startReaderConsumers(config.readerServers(), config.groupProtocols());
            }
            recorder.startGroups(config.groupProtocols());
            recorder.startAdmins();
            if (config.unauthorizedProperties() != null) {
                UnauthorizedClient client = new UnauthorizedClient(recorder.context, config.unauthorizedProperties());
                recorder.loadThreads.add(recorder.startThread(UnauthorizedClient.CLIENT_ID, client::runCalls));
            }
            return recorder;
        }
    }

    /** Returns the current time on the clock of the history. */
    public long getTimeNanos() {
        return context.getTimeNanos();
    }

    /** Returns the partitions in the order of their indexes in the history. */
    public List<TopicPartition> getPartitions() {
        return context.getPartitions();
    }

    /** Returns the partitions of {@code workload} in the order of their indexes in the history. */
    public List<TopicPartition> getPartitions(Event.Workload workload) {
        return switch (workload) {
            case COMPACTED -> List.of(compactedWorkload.getPartition());
            case TRANSACTIONAL -> transactionalWorkload.getPartitions();
            case APPEND_TIME -> List.of(appendTimeWorkload.getPartition());
        };
    }

    /** Makes the clients use one more partition, which the caller must create at once. */
    public TopicPartition addPartition() {
        context.addPartition(RecorderTopics.getNextPartition(namePrefix, context.getPartitions()));
        return context.getPartitions().getLast();
    }

    /** Waits until each partition has acknowledged another record, and fails after two minutes. */
    public void waitForWrites() throws InterruptedException, TimeoutException {
        BooleanSupplier hasTimedOut = context.startTimer(RecorderContext.COMPLETION_TIMEOUT);
        long[] endOffsets = IntStream.range(0, getPartitions().size())
                .mapToLong(context::getAcknowledgedEndOffset)
                .toArray();
        for (int index = 0; index < endOffsets.length; index++) {
            while (context.getAcknowledgedEndOffset(index) == endOffsets[index]) {
                if (hasTimedOut.getAsBoolean()) {
                    throw new TimeoutException("partition=%s has acknowledged no record above endOffset=%d within %s"
                            .formatted(
                                    getPartitions().get(index), endOffsets[index], RecorderContext.COMPLETION_TIMEOUT));
                }
                Thread.sleep(10);
            }
        }
    }

    /** Waits until a consumer has read a record that was sent after this call, and fails after two minutes. */
    public void waitForNewRead() throws InterruptedException, TimeoutException {
        BooleanSupplier hasTimedOut = context.startTimer(RecorderContext.COMPLETION_TIMEOUT);
        int firstRecordId = context.getNextRecordId();
        while (context.getMaxReadRecordId() < firstRecordId) {
            if (hasTimedOut.getAsBoolean()) {
                throw new TimeoutException("No consumer has read a record at or above recordId=%d within %s"
                        .formatted(firstRecordId, RecorderContext.COMPLETION_TIMEOUT));
            }
            Thread.sleep(10);
        }
    }

    /** Records what the caller knows about a disaster and its recovery. */
    public void writeEvent(Event event) {
        context.writeEvent(event);
    }

    /** Ends the load, reads everything once more and completes the history. All faults must have ended. */
    public void finishRecording() throws IOException, ExecutionException, InterruptedException {
        context.writeEvent(new Event.LoadEnd(context.getTimeNanos()));
        context.stopLoad();
        joinThreads(loadThreads);
        context.writeEvent(new Event.FinalReadStart(context.getTimeNanos()));
        transactionalWorkload.finishWorkload();
        compactedWorkload.scanUntilCompacted();
        appendTimeWorkload.readTimestamps();
        undoClient.readAuditLog();
        administrationClient.listEntities();
        try (RecordingAdmin admin = new RecordingAdmin(context, "final-admin")) {
            finalEndOffsets.complete(queryAllOffsets(admin, QueryKind.LATEST));
            Map<TopicPartition, Long> remoteEndOffsets = queryAllOffsets(admin, QueryKind.LATEST_TIERED);
            remoteEndOffsets.replaceAll((_, lastOffset) -> lastOffset + 1);
            finalRemoteEndOffsets.complete(remoteEndOffsets);
            consumerWorkloads.readAllPartitions("final", Role.FINAL_CONSUMER, Map.of());
            joinThreads(liveConsumerThreads);
            for (QueryKind kind : List.of(QueryKind.LATEST_TIERED, QueryKind.EARLIEST, QueryKind.LATEST)) {
                queryAllOffsets(admin, kind);
            }
            for (RecordingGroup group : groups) {
                BooleanSupplier hasTimedOut = context.startTimer(RecorderContext.COMPLETION_TIMEOUT);
                while (!admin.fetchCommits(group.getName()) && !hasTimedOut.getAsBoolean()) {
                    Thread.sleep(100);
                }
            }
        }
        context.throwRecorderFailure();
        context.writeEvent(new Event.HistoryEnd());
    }

    /** Stops the clients. Without {@link #finishRecording}, the history is incomplete and the checker refuses it. */
    @Override
    public void close() throws IOException {
        context.stopLoad();
        finalEndOffsets.complete(Map.of());
        finalRemoteEndOffsets.complete(Map.of());
        transactionalWorkload.cancelReads();
        loadThreads.forEach(Thread::interrupt);
        writer.close();
    }

    private void startProducers(int recordsPerSecond) {
        for (String codec : CODECS) {
            startProducer(
                    "idempotent-" + codec,
                    Role.IDEMPOTENT_PRODUCER,
                    codec,
                    recordsPerSecond * 0.15,
                    UNLIMITED_LIFETIME);
        }
        startProducer("restarting", Role.IDEMPOTENT_PRODUCER, "none", recordsPerSecond * 0.05, SHORT_LIFETIME);
        startProducer(
                "single-attempt", Role.SINGLE_ATTEMPT_PRODUCER, "lz4", recordsPerSecond * 0.1, UNLIMITED_LIFETIME);
        startProducer("acks-1", Role.LEADER_ACKNOWLEDGED_PRODUCER, "none", recordsPerSecond * 0.1, UNLIMITED_LIFETIME);
    }

    private void startProducer(String client, Role role, String codec, double recordsPerSecond, Duration lifetime) {
        RecordingProducer producer = new RecordingProducer(context, client, role, codec);
        loadThreads.add(startThread(client, () -> producer.sendRecords(recordsPerSecond, lifetime)));
    }

    private void startConsumers(List<String> racks) {
        liveConsumerThreads.add(startThread(
                "live-committed",
                () -> consumerWorkloads.readAllPartitions(
                        "live-committed", Role.COMMITTED_CONSUMER, Map.of("isolation.level", "read_committed"))));
        for (int index = 0; index < 3; index++) {
            // The first consumer of each kind reads from leaders, and the others from their rack's replica.
            Map<String, Object> overrides = new HashMap<>();
            if (index > 0 && !racks.isEmpty()) {
                overrides.put("client.rack", racks.get(index % racks.size()));
            }
            if (index == 2) {
                overrides.put("max.partition.fetch.bytes", 20_000);
            }
            String live = "live-" + index;
            String replay = "replay-" + index;
            String tail = "tail-" + index;
            liveConsumerThreads.add(
                    startThread(live, () -> consumerWorkloads.readAllPartitions(live, Role.LIVE_CONSUMER, overrides)));
            loadThreads.add(startThread(replay, () -> consumerWorkloads.replayRandomRanges(replay, overrides)));
            loadThreads.add(startThread(tail, () -> consumerWorkloads.readAfterAcknowledgements(tail, overrides)));
        }
    }

    private void startThrottledConsumer(Admin admin) throws ExecutionException, InterruptedException {
        String client = namePrefix + "-throttled";
        AdministrationClient.setConsumerQuota(admin, client, THROTTLED_BYTES_PER_SECOND)
                .get();
        loadThreads.add(startThread(client, () -> consumerWorkloads.replayRandomRanges(client, Map.of())));
    }

    private void startWorkloads(List<String> racks) {
        loadThreads.add(startThread(AdministrationClient.CLIENT_ID, administrationClient::runRounds));
        loadThreads.add(startThread(AppendTimeWorkload.CLIENT_ID, appendTimeWorkload::writeRecords));
        loadThreads.add(startThread(UndoClient.CLIENT_ID, undoClient::runRounds));
        loadThreads.add(startThread("key-writer", compactedWorkload::writeKeys));
        for (String name : transactionalWorkload.getProducerNames()) {
            loadThreads.add(startThread(name, () -> transactionalWorkload.repeatProducers(name)));
        }
        startWorkloadConsumers("leader", Map.of());
        if (!racks.isEmpty()) {
            startWorkloadConsumers("rack", Map.of("client.rack", racks.getFirst()));
        }
    }

    private void startWorkloadConsumers(String source, Map<String, String> overrides) {
        String scanner = Event.KeyEvent.CLIENT_PREFIX + source;
        String consumer = "transactions-" + source;
        loadThreads.add(startThread(scanner, () -> compactedWorkload.repeatScans(scanner, overrides)));
        liveConsumerThreads.add(
                startThread(consumer, () -> transactionalWorkload.readTransactions(consumer, overrides)));
    }

    private void startReaderConsumers(String readerServers, List<String> groupProtocols) {
        ConsumerWorkloads workloads = new ConsumerWorkloads(context, finalRemoteEndOffsets);
        Map<String, String> overrides = Map.of("bootstrap.servers", readerServers);
        startWorkloadConsumers("reader", overrides);
        liveConsumerThreads.add(
                startThread("reader", () -> workloads.readAllPartitions("reader", Role.READER_CONSUMER, overrides)));
        loadThreads.add(startThread("reader-replay", () -> workloads.replayRandomRanges("reader-replay", overrides)));
        if (!groupProtocols.isEmpty()) {
            startGroup(
                    new RecordingGroup(
                            context,
                            namePrefix + "-readers",
                            groupProtocols.getFirst(),
                            Role.READER_CONSUMER,
                            overrides),
                    workloads);
        }
    }

    private void startGroups(List<String> protocols) {
        for (String protocol : protocols) {
            startGroup(
                    new RecordingGroup(context, namePrefix + "-" + protocol, protocol, Role.CONSUMER_GROUP, Map.of()),
                    consumerWorkloads);
        }
    }

    /** One member stays; the other leaves and joins repeatedly, so that partitions resume from commits. */
    private void startGroup(RecordingGroup group, ConsumerWorkloads workloads) {
        groups.add(group);
        CompletableFuture<BooleanSupplier> completionTimer =
                finalEndOffsets.thenApply(_ -> context.startTimer(RecorderContext.COMPLETION_TIMEOUT));
        liveConsumerThreads.add(startThread(
                group.getName(),
                () -> group.runMember(() -> workloads.hasReachedFinalOffsets(group.getHighestPositions())
                        || completionTimer.getNow(() -> false).getAsBoolean())));
        loadThreads.add(startThread(group.getName() + "-rejoining", () -> {
            while (context.isLoadRunning()) {
                BooleanSupplier hasExpired = context.startTimer(SHORT_LIFETIME.multipliedBy(2));
                group.runMember(() -> hasExpired.getAsBoolean() || !context.isLoadRunning());
            }
        }));
        startAdmin(group.getName() + "-commits", 50, (admin, _) -> admin.fetchCommits(group.getName()));
    }

    private void startAdmins() {
        // Separate clients have separate metadata, so one may ask a replaced leader after another has asked the new
        // one.
        for (String client : List.of("latest-0", "latest-1")) {
            startAdmin(client, 50, (admin, _) -> admin.queryOffsets(QueryKind.LATEST, Event.NONE));
        }
        startAdmin("latest-stable", 50, (admin, _) -> admin.queryOffsets(QueryKind.LATEST_STABLE, Event.NONE));
        startAdmin("isrs", 100, (admin, _) -> admin.describeIsrs());
        startAdmin("boundaries", 100, (admin, _) -> {
            for (QueryKind kind : List.of(QueryKind.EARLIEST_LOCAL, QueryKind.LATEST_TIERED, QueryKind.EARLIEST)) {
                admin.queryOffsets(kind, Event.NONE);
            }
        });
        startAdmin("timestamps", 500, (admin, random) -> {
            admin.queryOffsets(
                    QueryKind.TIMESTAMP, random.nextLong(startTimeMs - 5000, System.currentTimeMillis() + 5000));
            admin.queryOffsets(QueryKind.MAX_TIMESTAMP, Event.NONE);
        });
        List<TopicPartition> trimmedPartitions = context.getPartitions().stream()
                .filter(partition -> RecorderTopics.isTrimmed(partition.topic()))
                .toList();
        startAdmin("deletions", 1500, (admin, random) -> {
            TopicPartition partition = trimmedPartitions.get(random.nextInt(trimmedPartitions.size()));
            long endOffset = context.getAcknowledgedEndOffset(context.getPartitionIndex(partition));
            long keptCount = random.nextInt(20) == 0 ? 0 : random.nextLong(10_000);
            admin.deleteRecords(partition, Math.max(0, endOffset - keptCount));
        });
    }

    private void startAdmin(String client, long intervalMs, AdminTask task) {
        loadThreads.add(startThread(client, () -> {
            RandomGenerator random = context.createRandom(client);
            try (RecordingAdmin admin = new RecordingAdmin(context, client)) {
                while (context.isLoadRunning()) {
                    task.runTask(admin, random);
                    Thread.sleep(intervalMs);
                }
            }
        }));
    }

    private Map<TopicPartition, Long> queryAllOffsets(RecordingAdmin admin, QueryKind kind)
            throws InterruptedException {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        BooleanSupplier hasTimedOut = context.startTimer(RecorderContext.COMPLETION_TIMEOUT);
        while (offsets.size() < context.getPartitions().size() && !hasTimedOut.getAsBoolean()) {
            offsets.putAll(admin.queryOffsets(kind, Event.NONE));
            Thread.sleep(100);
        }
        return offsets;
    }

    private Thread startThread(String name, ClientTask task) {
        return Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                task.runTask();
            } catch (Throwable failure) {
                context.reportRecorderFailure(failure);
            }
        });
    }

    private static void joinThreads(List<Thread> threads) throws InterruptedException {
        for (Thread thread : threads) {
            thread.join();
        }
    }
}
