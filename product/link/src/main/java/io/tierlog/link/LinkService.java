package io.tierlog.link;

import com.google.re2j.Pattern;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.Feature;
import io.tierlog.coordinator.consumer.TopicPattern;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Runs the links of the current metadata on one broker, and answers the operator's requests. Thread-safe; no method blocks. */
public final class LinkService implements AutoCloseable {
    private static final int MAX_TEXT_LENGTH = 10_000;
    private static final int MAX_LISTED_TOPIC_COUNT = 10;
    private static final int REQUEST_THREAD_COUNT = 8;
    private static final Pattern ADDRESS_PATTERN = Pattern.compile("\\s*[\\w.:%\\[\\]-]+:\\d{1,5}\\s*");

    /** The options of a new link. {@code clientSettings} hold credentials. */
    public record Options(
            String name,
            String bootstrapServers,
            Map<String, String> clientSettings,
            String topicPattern,
            long maxBytesPerSecond,
            boolean ageFromTimestamps,
            boolean replace) {
        @Override
        public String toString() {
            return name;
        }
    }

    private final LinkHost host;
    /** Owns {@link #workers}. Its thread exists only while it has work. */
    private final ThreadPoolExecutor supervisor = createExecutor("link-supervisor", 1);
    /** Runs the requests that wait for a source. */
    private final ThreadPoolExecutor requestExecutor = createExecutor("link-requests", REQUEST_THREAD_COUNT);

    private final Map<String, LinkWorker> workers = new TreeMap<>();
    private volatile Map<String, Link> knownLinks = Map.of();
    private volatile boolean started;

    public LinkService(LinkHost host) {
        this.host = host;
    }

    /** Starts to copy. The broker must accept clients. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    public void startLinks() {
        started = true;
        host.shards().getFirst().addImageListener(image -> {
            if (image.links() != knownLinks) {
                knownLinks = image.links();
                supervisor.execute(() -> updateWorkers(image.links()));
            }
        });
        host.shards().getFirst().getEventLoop().execute(() -> {
            Map<String, Link> links = host.shards().getFirst().getImage().links();
            knownLinks = links;
            supervisor.execute(() -> updateWorkers(links));
        });
    }

    /** Checks the source, creates the link, and returns the names of the matching topics. */
    public CompletableFuture<List<String>> createLink(Options options, ChangeOrigin origin) {
        Feature.LINKS.requireEnabled(host.getImage().featureLevel());
        validateOptions(options);
        return CompletableFuture.supplyAsync(
                        () -> {
                            String clusterId;
                            List<String> topicNames;
                            try (ClusterClient source = ClusterClient.createForSource(
                                    options.bootstrapServers(), options.clientSettings())) {
                                clusterId = source.fetchClusterId();
                                topicNames = source.listTopics(options.topicPattern());
                            } catch (KafkaException e) {
                                throw new RequestException(
                                        Errors.INVALID_CONFIG,
                                        "Broker %d cannot use the source at %s; check the address and --source-config: %s"
                                                .formatted(
                                                        host.brokerId(),
                                                        options.bootstrapServers(),
                                                        ClusterClient.describeFailure(e)));
                            }
                            requireFreeNames(options.name(), topicNames);
                            Link link = new Link(
                                    options.name(),
                                    new Link.Source(
                                            clusterId,
                                            options.bootstrapServers(),
                                            new TreeMap<>(options.clientSettings())),
                                    options.topicPattern(),
                                    options.maxBytesPerSecond(),
                                    options.ageFromTimestamps(),
                                    List.of());
                            return host.controller()
                                    .sendRequest(new ControllerRequest.CreateLink(link, options.replace())
                                            .withOrigin(origin))
                                    .thenApply(_ -> topicNames);
                        },
                        requestExecutor)
                .thenCompose(result -> result);
    }

    /** Describes the link {@code name}, or all links if it is null. */
    public CompletableFuture<LinkReport> describeLinks(@Nullable String name) {
        return CompletableFuture.supplyAsync(
                        () -> name == null ? List.copyOf(workers.values()) : List.of(requireWorker(name)), supervisor)
                .thenCompose(selected -> selected.stream()
                        .map(worker ->
                                CompletableFuture.supplyAsync(() -> Stream.of(worker.describeLink()), requestExecutor))
                        .reduce(
                                CompletableFuture.completedFuture(Stream.of()),
                                (first, second) -> first.thenCombine(second, Stream::concat)))
                .thenApply(entries -> new LinkReport(entries.toList()));
    }

    /** Makes one attempt; {@code topicName} is null for all topics of the link. */
    public CompletableFuture<CutoverStep> promoteTopics(String name, @Nullable String topicName, ChangeOrigin origin) {
        return CompletableFuture.supplyAsync(() -> requireWorker(name).promoteTopics(topicName, origin), supervisor)
                .thenCompose(step -> step);
    }

    /** Like {@link #promoteTopics}. */
    public CompletableFuture<CutoverStep> reverseTopics(String name, @Nullable String topicName, ChangeOrigin origin) {
        return CompletableFuture.supplyAsync(() -> requireWorker(name).reverseTopics(topicName, origin), supervisor)
                .thenCompose(step -> step);
    }

    @Override
    public void close() {
        started = false;
        supervisor.execute(() -> updateWorkers(Map.of()));
    }

    private static ThreadPoolExecutor createExecutor(String threadName, int threadCount) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(threadName).daemon().factory());
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }

    private static void validateOptions(Options options) {
        SourceSettings.validateSettings(options.clientSettings());
        if (options.bootstrapServers().length() > MAX_TEXT_LENGTH
                || !Stream.of(options.bootstrapServers().split(",", -1)).allMatch(ADDRESS_PATTERN::matches)) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "The source's bootstrap servers must be a comma-separated list of HOST:PORT");
        }
        var _ = new TopicPattern(options.topicPattern());
    }

    private void requireFreeNames(String linkName, List<String> topicNames) {
        MetadataImage image = host.getImage();
        List<String> usedNames = topicNames.stream()
                .filter(name -> {
                    Topic topic = image.getTopic(name);
                    return topic != null && !topic.hasLink(linkName);
                })
                .limit(MAX_LISTED_TOPIC_COUNT)
                .toList();
        if (!usedNames.isEmpty()) {
            throw new RequestException(
                    Errors.TOPIC_ALREADY_EXISTS,
                    "Matching topics exist in this cluster already: %s. Delete them, or narrow --topics"
                            .formatted(String.join(", ", usedNames)));
        }
    }

    private LinkWorker requireWorker(String name) {
        host.getImage().requireLink(name);
        LinkWorker worker = workers.get(name);
        if (worker == null) {
            throw new RequestException(
                    Errors.COORDINATOR_NOT_AVAILABLE,
                    "Broker %d does not run the link '%s' yet".formatted(host.brokerId(), name));
        }
        return worker;
    }

    private void updateWorkers(Map<String, Link> links) {
        workers.entrySet().removeIf(entry -> {
            boolean isOutdated = !entry.getValue().hasOptions(links.get(entry.getKey()));
            if (isOutdated) {
                entry.getValue().close();
            }
            return isOutdated;
        });
        for (Link link : links.values()) {
            if (started && !workers.containsKey(link.name())) {
                LinkWorker worker = new LinkWorker(host, link);
                workers.put(link.name(), worker);
                worker.startThreads();
            }
        }
    }
}
