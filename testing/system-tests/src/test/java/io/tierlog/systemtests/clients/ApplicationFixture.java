package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Runs an unchanged Kafka application while each broker in turn is killed, and then a new instance without local state on
 * erased brokers, which serve its state from the bucket alone.
 */
abstract class ApplicationFixture {
    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    /** Returns the command of an instance that shares no local state with the others. */
    abstract ProcessBuilder createInstance(int instanceIndex) throws Exception;

    /** Writes the next part of the input. */
    abstract void writeInput() throws Exception;

    /** Throws {@link AssertionError} unless the output is that of all input so far. */
    abstract void checkOutput() throws Exception;

    /** Is called when the first instance has stopped and all records are uploaded. */
    void checkStoredState() throws Exception {}

    final void runWithFailures() throws Exception {
        NodeName[] brokers = cluster.listNodes(NodeName.Kind.BROKER);
        try (ServiceProcess instance = new ServiceProcess(createInstance(0), resolvePath("application.log"))) {
            writeInput();
            waitForOutput();
            for (NodeName broker : brokers) {
                writeInput();
                cluster.killNodes(broker);
                writeInput();
                cluster.startNodes(broker);
                for (String topic : listTopics()) {
                    cluster.getClients().waitForFullIsr(topic);
                }
            }
            waitForOutput();
            instance.getProcess().destroy();
            assertThat(instance.getProcess().waitFor(Conditions.TIMEOUT))
                    .as("The application has stopped")
                    .isTrue();
        }
        cluster.flushAndStop();
        cluster.eraseNodes(brokers);
        cluster.startNodes();
        checkStoredState();
        try (ServiceProcess _ = new ServiceProcess(createInstance(1), resolvePath("application.log"))) {
            writeInput();
            waitForOutput();
        }
    }

    final Path resolvePath(String name) {
        return cluster.getDirectory().getPath().resolve(name);
    }

    /** Returns the command that runs {@code mainClass} on a new file {@code name}.properties with {@code properties}. */
    final ProcessBuilder createProcess(String mainClass, String name, String properties) throws IOException {
        ProcessBuilder builder = KafkaRelease.KAFKA_4.createJavaProcess(mainClass);
        builder.command()
                .add(Files.writeString(resolvePath(name + ".properties"), properties)
                        .toString());
        return builder;
    }

    private Set<String> listTopics() throws Exception {
        return cluster.getClients()
                .getAdmin()
                .listTopics(new ListTopicsOptions().listInternal(true))
                .names()
                .get();
    }

    private void waitForOutput() throws Exception {
        Conditions.waitUntil("the application has written the expected output", () -> {
            try {
                checkOutput();
                return true;
            } catch (AssertionError e) {
                throw new IllegalStateException(e);
            }
        });
    }
}
