package io.tierlog.cli.recovery;

import io.tierlog.cli.recovery.VerificationResult.DamageEntry;
import io.tierlog.cli.recovery.VerificationResult.GapEntry;
import io.tierlog.cli.support.CommandException;
import io.tierlog.common.Endpoint;
import io.tierlog.common.RequestException;
import io.tierlog.common.Units;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.runtime.system.ParallelCalls;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.tiering.verify.BucketReport;
import io.tierlog.tiering.verify.ChainReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;

/** Drives one run of {@code verify}: it spreads the steps over the active brokers, and adds up their reports. */
final class Verification {
    private static final int REQUESTS_PER_BROKER = 2;
    private static final int MAX_ATTEMPTS = 10;
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

    private record Task(ClusterDescription.TopicEntry topic, int partitionIndex) {}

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
        ParallelCalls.applyToAll(
                IntStream.range(0, REQUESTS_PER_BROKER * brokers.size()).boxed().toList(), brokerIndex -> {
                    for (Task task = tasks.poll(); task != null; task = tasks.poll()) {
                        verifyPartition(brokerIndex, task);
                    }
                    return brokerIndex;
                });
        damage.sort(Comparator.comparing(DamageEntry::topic).thenComparingInt(DamageEntry::partition));
        gaps.sort(Comparator.comparing(GapEntry::topic).thenComparingInt(GapEntry::partition));
        List<BucketReport> listing = listBucket ? inspectBucket() : List.of();
        return new VerificationResult(
                partitionCount,
                segmentCount,
                sizeBytes,
                damage,
                gaps,
                listBucket
                        ? sendRequest(0, new OperatorRequest.VerifySnapshots()).damage()
                        : List.of(),
                listing.stream().mapToLong(BucketReport::objectCount).sum(),
                listing.stream().mapToLong(BucketReport::queuedObjectCount).sum(),
                listing.stream()
                        .flatMap(report -> report.unknownKeys().stream())
                        .toList(),
                listing.stream()
                        .flatMap(report -> report.incompleteUploads().stream())
                        .toList());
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
        if (System.nanoTime() - lastProgressNanos > PROGRESS_INTERVAL.toNanos()) {
            lastProgressNanos = System.nanoTime();
            messageSink.accept("Read %d segments (%s) so far, with %d damaged ranges"
                    .formatted(segmentCount, Units.formatBytes(sizeBytes), damage.size()));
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
