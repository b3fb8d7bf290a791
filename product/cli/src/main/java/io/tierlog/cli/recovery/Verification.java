package io.tierlog.cli.recovery;

import io.tierlog.cli.recovery.VerificationResult.DamageEntry;
import io.tierlog.cli.recovery.VerificationResult.GapEntry;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.FailureMessages;
import io.tierlog.common.Endpoint;
import io.tierlog.common.RequestException;
import io.tierlog.common.Units;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.runtime.system.ParallelCalls;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.tiering.tail.StreamEnd;
import io.tierlog.tiering.verify.BucketReport;
import io.tierlog.tiering.verify.ChainReport;
import io.tierlog.tiering.verify.TailListing;
import io.tierlog.tiering.verify.TailReport;
import io.tierlog.tiering.verify.TailStep;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;

/** Drives one run of {@code verify}: it spreads the steps over the active brokers, and adds up their reports. */
final class Verification {
    private static final int REQUESTS_PER_BROKER = 2;
    private static final int MAX_ATTEMPTS = 10;
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

    private record Task(ClusterDescription.TopicEntry topic, int partitionIndex) {}

    private interface TaskRunner<T> {
        void runTask(int brokerIndex, T task) throws IOException, InterruptedException;
    }

    private final OperatorClient client;
    private final List<Endpoint> brokers;
    private final boolean metadataConfirmed;
    private final Consumer<String> messageSink;
    private final List<DamageEntry> damage = new ArrayList<>();
    private final List<GapEntry> gaps = new ArrayList<>();
    private long segmentCount;
    private long sizeBytes;
    private long lastProgressNanos = System.nanoTime();

    Verification(OperatorClient client, ClusterDescription cluster, Consumer<String> messageSink) {
        this.client = client;
        this.messageSink = messageSink;
        this.metadataConfirmed = cluster.controllerReachable();
        this.brokers = cluster.brokers().stream()
                .filter(broker -> broker.status() == BrokerRegistration.Status.ACTIVE)
                .map(ClusterDescription.BrokerEntry::address)
                .toList();
        if (brokers.isEmpty()) {
            throw new CommandException("No broker is active");
        }
    }

    VerificationResult verifyHistory(List<ClusterDescription.TopicEntry> topics, boolean listBucket)
            throws IOException, InterruptedException {
        Queue<Task> tasks = new ConcurrentLinkedQueue<>();
        topics.forEach(topic ->
                IntStream.range(0, topic.partitions().size()).forEach(index -> tasks.add(new Task(topic, index))));
        int partitionCount = tasks.size();
        // Only metadata that the controller has confirmed proves that a partition has no remote history.
        tasks.removeIf(task -> metadataConfirmed
                && task.topic().partitions().get(task.partitionIndex()).remoteEndOffset() == 0);
        runTasks(tasks, this::verifyPartition);
        damage.sort(Comparator.comparing(DamageEntry::topic).thenComparingInt(DamageEntry::partition));
        gaps.sort(Comparator.comparing(GapEntry::topic).thenComparingInt(GapEntry::partition));
        List<BucketReport> listing = listBucket ? inspectBucket() : List.of();
        List<TailListing> tailPages = listBucket ? listTailObjects() : List.of();
        return new VerificationResult(
                partitionCount,
                segmentCount,
                sizeBytes,
                damage,
                gaps,
                listBucket
                        ? sendRequest(0, new OperatorRequest.VerifySnapshots()).damage()
                        : List.of(),
                verifyTailObjects(tailPages),
                tailPages.stream().mapToLong(TailListing::objectCount).sum(),
                listing.stream().mapToLong(BucketReport::objectCount).sum(),
                listing.stream().mapToLong(BucketReport::queuedObjectCount).sum()
                        + tailPages.stream()
                                .mapToLong(TailListing::queuedObjectCount)
                                .sum(),
                Stream.concat(
                                listing.stream().map(BucketReport::unknownKeys),
                                tailPages.stream().map(TailListing::unknownKeys))
                        .flatMap(List::stream)
                        .toList(),
                listing.stream()
                        .flatMap(report -> report.incompleteUploads().stream())
                        .toList());
    }

    private <T> void runTasks(Queue<T> tasks, TaskRunner<T> runner) throws IOException, InterruptedException {
        ParallelCalls.applyToAll(
                IntStream.range(0, REQUESTS_PER_BROKER * brokers.size()).boxed().toList(), brokerIndex -> {
                    for (T task = tasks.poll(); task != null; task = tasks.poll()) {
                        runner.runTask(brokerIndex, task);
                    }
                    return brokerIndex;
                });
    }

    private void verifyPartition(int brokerIndex, Task task) throws IOException, InterruptedException {
        long offset = 0;
        long limitOffset = Long.MAX_VALUE;
        while (offset < limitOffset) {
            ChainReport report = sendRequest(
                    brokerIndex,
                    new OperatorRequest.VerifyChain(
                            task.topic().topicId(), task.partitionIndex(), offset, limitOffset));
            offset = report.nextOffset();
            limitOffset = report.limitOffset();
            addReport(task, report, offset >= limitOffset);
        }
    }

    private synchronized void addReport(Task task, ChainReport report, boolean lastStep) {
        String topic = task.topic().name();
        segmentCount += report.segmentCount();
        sizeBytes += report.sizeBytes();
        report.damage()
                .forEach(item -> damage.add(new DamageEntry(
                        topic,
                        task.partitionIndex(),
                        item.kind(),
                        item.startOffset(),
                        item.endOffset(),
                        item.key(),
                        item.message())));
        if (lastStep) {
            report.gaps()
                    .forEach(gap ->
                            gaps.add(new GapEntry(topic, task.partitionIndex(), gap.startOffset(), gap.endOffset())));
        }
        reportProgress(() -> "Read %d segments (%s) so far, with %d damaged ranges"
                .formatted(segmentCount, Units.formatBytes(sizeBytes), damage.size()));
    }

    private synchronized void reportProgress(Supplier<String> message) {
        if (System.nanoTime() - lastProgressNanos > PROGRESS_INTERVAL.toNanos()) {
            lastProgressNanos = System.nanoTime();
            messageSink.accept(message.get());
        }
    }

    private List<BucketReport> inspectBucket() throws IOException, InterruptedException {
        List<BucketReport> reports = new ArrayList<>();
        do {
            reports.add(sendRequest(
                    0,
                    new OperatorRequest.InspectBucket(
                            reports.isEmpty() ? null : reports.getLast().continuationToken())));
        } while (reports.getLast().continuationToken() != null);
        return reports;
    }

    private List<TailListing> listTailObjects() throws IOException, InterruptedException {
        List<TailListing> pages = new ArrayList<>();
        do {
            pages.add(sendRequest(
                    0,
                    new OperatorRequest.ListTailObjects(
                            pages.isEmpty() ? null : pages.getLast().continuationToken())));
        } while (pages.getLast().continuationToken() != null);
        return pages;
    }

    private List<TailReport.Damage> verifyTailObjects(List<TailListing> pages)
            throws IOException, InterruptedException {
        Map<Long, TailListing.Range> rangesByStreamId = new TreeMap<>();
        pages.stream()
                .flatMap(page -> page.ranges().stream())
                .forEach(range -> rangesByStreamId.merge(
                        range.streamId(),
                        range,
                        (earlier, later) -> new TailListing.Range(
                                later.streamId(),
                                later.startSequence(),
                                Math.max(earlier.endSequence(), later.endSequence()))));
        if (!rangesByStreamId.isEmpty()) {
            // A listing cannot show that the newest objects of an open stream are missing.
            for (StreamEnd end : ParallelCalls.applyToAll(brokers, this::fetchStreamEnd)) {
                rangesByStreamId.computeIfPresent(
                        end.streamId(),
                        (streamId, range) -> new TailListing.Range(
                                streamId, range.startSequence(), Math.max(range.endSequence(), end.endSequence())));
            }
        }
        Queue<OperatorRequest.VerifyTailObjects> requests = new ConcurrentLinkedQueue<>();
        for (TailListing.Range range : rangesByStreamId.values()) {
            for (long sequence = range.startSequence();
                    sequence < range.endSequence();
                    sequence += TailStep.MAX_OBJECT_COUNT) {
                requests.add(new OperatorRequest.VerifyTailObjects(range.streamId(), sequence, range.endSequence()));
            }
        }
        Queue<TailReport.Damage> tailDamage = new ConcurrentLinkedQueue<>();
        int stepCount = requests.size();
        runTasks(requests, (brokerIndex, request) -> {
            tailDamage.addAll(sendRequest(brokerIndex, request).damage());
            reportProgress(() ->
                    "Read %d%% of the tail objects so far".formatted(100L * (stepCount - requests.size()) / stepCount));
        });
        return tailDamage.stream()
                .sorted(Comparator.comparing(TailReport.Damage::key))
                .toList();
    }

    private StreamEnd fetchStreamEnd(Endpoint broker) {
        try {
            return client.sendRequest(broker, new OperatorRequest.DescribeTailStream());
        } catch (IOException | RequestException failure) {
            messageSink.accept(
                    "Warning: the newest tail objects of the broker at %s may be missing unnoticed, because it does not answer: %s"
                            .formatted(broker, FailureMessages.describeFailure(failure)));
            return StreamEnd.NONE;
        }
    }

    /** Steps keep no state on a broker, so one that fails is repeated on the next broker. */
    private <R> R sendRequest(int brokerIndex, OperatorRequest<R> request) throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                return client.sendRequest(brokers.get((brokerIndex + attempt) % brokers.size()), request);
            } catch (IOException | RequestException e) {
                if (attempt == MAX_ATTEMPTS
                        || (e instanceof RequestException refusal && refusal.getError() != Errors.REQUEST_TIMED_OUT)) {
                    throw e;
                }
            }
            Thread.sleep(RETRY_DELAY);
        }
    }
}
