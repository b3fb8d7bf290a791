package io.tierlog.systemtests.clients;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static io.tierlog.systemtests.clients.ClientInternals.readField;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.CommittedReader;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.RecordAccumulator;
import org.apache.kafka.clients.producer.internals.Sender;
import org.apache.kafka.clients.producer.internals.TransactionManager;
import org.apache.kafka.clients.producer.internals.TransactionalRequestResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An open bug of the Java 4.4 producer. The test uses its internals only to choose an interleaving of its two threads. */
class JavaProducerIssuesTest {
    private static final String TOPIC = "accounts";

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    @Test
    @ExpectedFailure("The Java producer can send EndTxn before the last batch of its transaction")
    void commitsTheLastRecordWithoutAFlush() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(TOPIC, 1, (short) 1));
        CommittedReader reader = cluster.addResource(new CommittedReader(clients, TOPIC));
        var producer = clients.createProducer(Map.of("transactional.id", "worker", "linger.ms", 0));
        // A graceful close would wait for the delivery timeout of the last record.
        cluster.<AutoCloseable>addResource(() -> producer.close(Duration.ZERO));
        producer.initTransactions();
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(TOPIC, "debit")).get();

        sendAndCommit(producer, "credit").await(1, TimeUnit.MINUTES, "The commit timed out");

        Conditions.waitUntil("the marker is written", () -> reader.readToEnd().contains("debit"));
        List<String> values = reader.readToEnd();
        assertPromise(() -> assertThat(values).containsExactly("debit", "credit"));
    }

    /** Sends and commits after the sender thread has found no incomplete batch, and before it selects its next request. */
    private static TransactionalRequestResult sendAndCommit(KafkaProducer<String, String> producer, String value)
            throws Exception {
        TransactionManager manager = (TransactionManager) readField(producer, "transactionManager");
        Sender sender = (Sender) readField(producer, "sender");
        Thread senderThread = (Thread) readField(producer, "ioThread");
        RecordAccumulator accumulator = (RecordAccumulator) readField(producer, "accumulator");
        Object incompleteBatches = readField(readField(accumulator, "incomplete"), "incomplete");
        Conditions.waitUntil("the first batch is complete", () -> !accumulator.hasIncomplete());
        // The sender thread passes from the lock of incompleteBatches to that of manager, which another thread then
        // holds.
        FutureTask<TransactionalRequestResult> commit = new FutureTask<>(() -> {
            synchronized (manager) {
                Conditions.waitUntil("the sender selects a request", () -> isBlockedIn(senderThread, "nextRequest"));
                producer.send(new ProducerRecord<>(TOPIC, value));
                return manager.beginCommit();
            }
        });
        synchronized (incompleteBatches) {
            sender.wakeup();
            Conditions.waitUntil("the sender looks for incomplete batches", () -> isBlockedIn(senderThread, "isEmpty"));
            Thread commitThread = Thread.ofPlatform().start(commit);
            Conditions.waitUntil(
                    "the committing thread has the lock", () -> commitThread.getState() == Thread.State.TIMED_WAITING);
        }
        return commit.get();
    }

    private static boolean isBlockedIn(Thread thread, String methodName) {
        return thread.getState() == Thread.State.BLOCKED
                && thread.getStackTrace()[0].getMethodName().equals(methodName);
    }
}
