package io.tierlog.server.status;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tierlog.common.Histogram;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.runtime.http.HttpContent;
import io.tierlog.runtime.http.HttpServer;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.operator.BrokerDescription;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.DescriptionOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The read-only status page of a broker: static files, and the document that they poll. Owned by the HTTP event loop. */
public final class StatusPage {
    /** Viewers share one document for this long, so the cluster's work does not grow with their number. */
    private static final Duration DOCUMENT_LIFETIME = Duration.ofSeconds(1);

    /**
     * The content of {@code /status.json}.
     *
     * @param cluster the document of {@code status --json}
     * @param histograms each broker's {@link BrokerDescription#histograms}, by broker id
     */
    record Document(
            long timeMs,
            int brokerId,
            ClusterStatus cluster,
            List<Double> bucketBoundsMs,
            Map<Integer, Map<String, List<Long>>> histograms) {}

    private static final List<Double> BUCKET_BOUNDS_MS =
            Histogram.UPPER_BOUNDS.stream().map(bound -> bound.toNanos() / 1e6).toList();

    private final ObjectMapper mapper = new ObjectMapper();
    private final EventLoop loop;
    private final ShardMetadata metadata;
    private final DescriptionOperations operations;
    private final Clock clock;
    private final DescriptionExchange exchange;
    private @Nullable CompletableFuture<HttpContent> document;

    private StatusPage(
            EventLoop loop,
            ShardMetadata metadata,
            DescriptionOperations operations,
            Clock clock,
            DescriptionExchange exchange) {
        this.loop = loop;
        this.metadata = metadata;
        this.operations = operations;
        this.clock = clock;
        this.exchange = exchange;
    }

    /** Adds the page to {@code http}, on whose event loop {@code exchange} runs. */
    public static void addRoutes(
            HttpServer http,
            ShardMetadata metadata,
            DescriptionOperations operations,
            Clock clock,
            DescriptionExchange exchange)
            throws IOException {
        exchange.setLocalDescription(() -> Futures.startOn(metadata.getEventLoop(), operations::describeBroker));
        http.addRoute("/", loadFile("index.html", "text/html"));
        http.addRoute("/status.css", loadFile("status.css", "text/css"));
        http.addRoute("/status.js", loadFile("status.js", "text/javascript"));
        http.addRoute(
                "/status.json",
                new StatusPage(http.getEventLoop(), metadata, operations, clock, exchange)::getDocument);
    }

    private static HttpServer.Route loadFile(String name, String mediaType) throws IOException {
        try (InputStream input =
                Objects.requireNonNull(StatusPage.class.getResourceAsStream("/status-page/" + name), name)) {
            HttpContent content =
                    new HttpContent(HttpResponseStatus.OK, mediaType + "; charset=utf-8", input.readAllBytes());
            return () -> CompletableFuture.completedFuture(content);
        }
    }

    private CompletableFuture<HttpContent> getDocument() {
        if (document == null) {
            document = Futures.completeOn(loop, Futures.startOn(metadata.getEventLoop(), this::describeCluster))
                    .thenCompose(this::createDocument);
            loop.handleCompletion(
                    document, _ -> loop.schedule(DOCUMENT_LIFETIME, () -> document = null), _ -> document = null);
        }
        return document;
    }

    private record Metadata(ClusterDescription description, Collection<BrokerRegistration> brokers) {}

    /** Called on the shard. */
    private CompletableFuture<Metadata> describeCluster() {
        Collection<BrokerRegistration> brokers = metadata.getImage().brokers().values();
        return operations.describeCluster().thenApply(description -> new Metadata(description, brokers));
    }

    private CompletableFuture<HttpContent> createDocument(Metadata snapshot) {
        long timeMs = clock.getWallClockMillis();
        Map<Integer, BrokerDescription> descriptions = new HashMap<>();
        CompletableFuture<?>[] fetches = snapshot.brokers().stream()
                .filter(broker -> broker.status() != BrokerRegistration.Status.FENCED)
                .map(broker -> exchange.fetchDescription(broker)
                        .thenAccept(answer ->
                                answer.ifPresent(description -> descriptions.put(description.brokerId(), description))))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(fetches)
                .thenApply(_ -> encodeDocument(new Document(
                        timeMs,
                        metadata.getBrokerId(),
                        ClusterStatus.joinDescriptions(snapshot.description(), descriptions, Map.of()),
                        BUCKET_BOUNDS_MS,
                        descriptions.values().stream()
                                .collect(Collectors.toMap(
                                        BrokerDescription::brokerId, BrokerDescription::histograms)))));
    }

    private HttpContent encodeDocument(Document content) {
        try {
            return new HttpContent(HttpResponseStatus.OK, "application/json", mapper.writeValueAsBytes(content));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
