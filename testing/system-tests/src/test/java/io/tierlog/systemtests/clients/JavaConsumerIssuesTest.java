package io.tierlog.systemtests.clients;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static io.tierlog.systemtests.clients.ClientInternals.readField;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.SubscriptionState;
import org.apache.kafka.clients.consumer.internals.events.ApplicationEventHandler;
import org.apache.kafka.clients.consumer.internals.events.AsyncPollEvent;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An open bug of the Java 4.4 consumer with {@code group.protocol=consumer}. The test uses its internals only to choose an interleaving of its two threads. */
class JavaConsumerIssuesTest {
    private static final NodeName BROKER = NodeName.nameBroker(1);
    private static final TopicPartition PARTITION = new TopicPartition("positions", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    private final CompletableFuture<Void> deserializationStart = new CompletableFuture<>();
    private final CompletableFuture<Void> deserializationPermission = new CompletableFuture<>();

    @Test
    @ExpectedFailure("The consumer's background thread invalidates a position that poll() is about to advance")
    void returnsARecordWhoseLeaderChangesDuringItsDeserialization() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1));
        clients.produceValues(PARTITION, List.of("first", "second"));
        KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        cluster.getBootstrapServers(),
                        "group.protocol",
                        "consumer",
                        "max.poll.records",
                        1,
                        "metadata.max.age.ms",
                        100),
                new StringDeserializer(),
                (Deserializer<String>) (_, bytes) -> deserializeValue(bytes));
        cluster.<AutoCloseable>addResource(() -> consumer.close(CloseOptions.timeout(Duration.ZERO)));
        consumer.assign(List.of(PARTITION));
        consumer.seek(PARTITION, 0);
        // A position needs a validation only once it has the epoch of a record.
        assertThat(consumer.poll(Conditions.TIMEOUT)).hasSize(1);
        Object delegate = readField(consumer, "delegate");
        var subscriptions = (SubscriptionState) readField(delegate, "subscriptions");
        var metadata = (Metadata) readField(delegate, "metadata");
        var events = (ApplicationEventHandler) readField(delegate, "applicationEventHandler");

        FutureTask<Throwable> poll = new FutureTask<>(() -> catchThrowable(() -> consumer.poll(Conditions.TIMEOUT)));
        Thread.ofPlatform().start(poll);
        try {
            deserializationStart.get();
            int firstEpoch = metadata.lastSeenLeaderEpoch(PARTITION).orElseThrow();
            cluster.stopNodes(BROKER);
            cluster.startNodes(BROKER);
            Conditions.waitUntil("the consumer knows the new leader", () -> {
                var leader = metadata.currentLeader(PARTITION);
                return leader.leader.isPresent() && leader.epoch.orElse(-1) > firstEpoch;
            });
            // The validation stays in progress, as it does for one round trip.
            cluster.pauseNodes(BROKER);
            // poll() sends this event and does not wait for it, so the background thread can process it this late.
            events.add(new AsyncPollEvent(Long.MAX_VALUE, System.currentTimeMillis()));
            Conditions.waitUntil("the position awaits a validation", () -> subscriptions.awaitingValidation(PARTITION));
        } finally {
            deserializationPermission.complete(null);
        }

        Throwable failure = poll.get();
        assertPromise("Cannot set a new position", () -> assertThat(failure).isNull());
    }

    private String deserializeValue(byte[] bytes) {
        String value = Utils.utf8(bytes);
        if (value.equals("second")) {
            deserializationStart.complete(null);
            deserializationPermission.join();
        }
        return value;
    }
}
