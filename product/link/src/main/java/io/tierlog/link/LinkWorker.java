package io.tierlog.link;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.OffsetsTopic;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ChangeOrigin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads and clients of one link on one broker. Thread-safe. */
final class LinkWorker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LinkWorker.class);
    private static final String EXPORT_ACTIVITY = "The copy to the source";
    private static final Duration COPY_RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration FAILURE_RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration SYNCHRONIZATION_INTERVAL = Duration.ofSeconds(5);

    private final LinkHost host;
    private final Link link;
    private final ClusterClient source;
    private final ClusterClient local;
    private final ClusterClient imports;
    private final Importer importer;
    private final Exporter exporter;
    private final TopicSynchronizer topicSynchronizer;
    private final GroupSynchronizer groupSynchronizer;
    /** Runs the synchronizers and the cutovers, one at a time. */
    private final ScheduledExecutorService coordinator;

    private final List<Thread> copyThreads;
    /** The last failure of each activity that has not succeeded since. */
    private final Map<String, String> failures = new ConcurrentSkipListMap<>();

    private volatile List<String> synchronizationProblems = List.of();

    LinkWorker(LinkHost host, Link link) {
        this.host = host;
        this.link = link;
        this.source = ClusterClient.createForSource(
                link.source().bootstrapServers(), link.source().clientSettings());
        this.local = new ClusterClient(host.localSettings(), ClusterClient.CLIENT_ID);
        this.imports = new ClusterClient(host.localSettings(), Link.OFFSETS_CLIENT_ID);
        this.importer = new Importer(host, link, source, local);
        this.exporter = new Exporter(host, link, source, local);
        this.topicSynchronizer = new TopicSynchronizer(host, link, source);
        this.groupSynchronizer = new GroupSynchronizer(source, imports);
        this.coordinator = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("link-coordinator").daemon().factory());
        this.copyThreads = List.of(
                Thread.ofPlatform()
                        .name("link-import")
                        .daemon()
                        .unstarted(() -> repeatCopy("The copy from the source", importer::copyPartitions)),
                Thread.ofPlatform()
                        .name("link-export")
                        .daemon()
                        .unstarted(() -> repeatCopy(EXPORT_ACTIVITY, exporter::copyPartitions)));
    }

    void startThreads() {
        copyThreads.forEach(Thread::start);
        var _ = coordinator.scheduleWithFixedDelay(
                () -> runActivity("The search for topics and groups", this::synchronizeSource),
                0,
                SYNCHRONIZATION_INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    boolean hasOptions(@Nullable Link other) {
        return other != null && other.withPromotedTopics(link.promotedTopics()).equals(link);
    }

    CompletableFuture<CutoverStep> promoteTopics(@Nullable String topicName, ChangeOrigin origin) {
        return runCutover(() -> new Promotion(host, link, source, local, topicSynchronizer, groupSynchronizer)
                .promoteTopics(() -> selectTopics(topicName), topicName, origin));
    }

    CompletableFuture<CutoverStep> reverseTopics(@Nullable String topicName, ChangeOrigin origin) {
        return runCutover(() -> {
            CutoverStep step = new Reversal(host, link, source, local, imports, exporter)
                    .reverseTopics(() -> selectTopics(topicName), origin);
            String failure = failures.get(EXPORT_ACTIVITY);
            return step.outcome() == CutoverStep.Outcome.DONE || failure == null
                    ? step
                    : new CutoverStep(step.outcome(), List.of(), step.message() + "; last failure: " + failure);
        });
    }

    /** Blocks for a few seconds if the source does not answer. */
    LinkReport.Entry describeLink() {
        List<String> problems = new ArrayList<>(synchronizationProblems);
        failures.forEach((activity, failure) -> problems.add(activity + " has failed: " + failure));
        return new LinkDescriber(host, link, source, local, importer, exporter).describeLink(problems);
    }

    @Override
    public void close() {
        copyThreads.forEach(Thread::interrupt);
        // Queued cutovers still run, and fail on the closed clients.
        coordinator.shutdown();
        source.close();
        local.close();
        imports.close();
    }

    private List<Topic> selectTopics(@Nullable String topicName) {
        List<Topic> topics = host.listTopics(link.name()).stream()
                .filter(topic -> topicName == null || topic.name().equals(topicName))
                .toList();
        if (topicName != null && topics.isEmpty()) {
            throw new RequestException(
                    Errors.RESOURCE_NOT_FOUND, "The link '%s' has no topic '%s'".formatted(link.name(), topicName));
        }
        return topics;
    }

    private CompletableFuture<CutoverStep> runCutover(Supplier<CutoverStep> attempt) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return host.isCoordinator()
                                ? attempt.get()
                                : CutoverStep.createBlocked(
                                        "Broker %d does not coordinate the links".formatted(host.brokerId()));
                    } catch (KafkaException e) {
                        return CutoverStep.createBlocked("A request to the source or to this cluster has failed: "
                                + ClusterClient.describeFailure(e));
                    }
                },
                coordinator);
    }

    private void synchronizeSource() {
        synchronizationProblems = host.isCoordinator() ? synchronizeTopicsAndGroups() : List.of();
    }

    private List<String> synchronizeTopicsAndGroups() {
        List<String> problems = new ArrayList<>();
        if (host.getImage().getTopic(Topic.OFFSETS_TOPIC_NAME) == null) {
            // Its coordinators abort the imported transactions that are open when the link is deleted. The next pass
            // repeats a failure.
            var _ = host.controller().sendRequest(OffsetsTopic.createRequest(host.getImage()));
        }
        TopicSynchronizer.Result result = topicSynchronizer.synchronizeTopics();
        result.failures().forEach((name, failure) -> problems.add("Topic '%s': %s".formatted(name, failure)));
        result.skippedSettings()
                .forEach((name, settings) -> problems.add(
                        "Topic '%s': these settings are not copied, because Tierlog does not accept them: %s"
                                .formatted(name, String.join(", ", settings))));
        // After a re-creation, the source's offsets refer to other records.
        List<TopicPartition> partitions = LinkHost.listPartitions(host.listTopics(link.name()).stream()
                .filter(topic -> topic.followsSource()
                        && LinkHost.getLink(topic).stopReasons().isEmpty()
                        && !result.failures().containsKey(topic.name()))
                .toList());
        if (!partitions.isEmpty()) {
            groupSynchronizer
                    .copyOffsets(local.fetchEndOffsets(partitions, IsolationLevel.READ_UNCOMMITTED), false)
                    .forEach((groupId, failure) -> problems.add("Group '%s': %s".formatted(groupId, failure)));
        }
        return problems;
    }

    private void repeatCopy(String activity, Runnable copy) {
        try {
            while (!coordinator.isShutdown()) {
                Thread.sleep(runActivity(activity, copy) ? COPY_RETRY_DELAY : FAILURE_RETRY_DELAY);
            }
        } catch (InterruptedException e) {
            LOG.debug("{} of link={} has ended", activity, link.name());
        }
    }

    /** Returns whether {@code task} has succeeded. */
    private boolean runActivity(String activity, Runnable task) {
        try {
            task.run();
            failures.remove(activity);
            return true;
        } catch (RuntimeException e) {
            String failure = ClusterClient.describeFailure(e);
            if (!failure.equals(failures.put(activity, failure)) && !coordinator.isShutdown()) {
                LOG.warn(
                        "{} of link={} has failed, and is repeated: {}",
                        activity,
                        link.name(),
                        failure,
                        e instanceof KafkaException || e instanceof RequestException ? null : e);
            }
            return false;
        }
    }
}
