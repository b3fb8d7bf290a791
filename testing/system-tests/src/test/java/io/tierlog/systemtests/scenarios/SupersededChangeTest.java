package io.tierlog.systemtests.scenarios;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.NodeSettings;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.protocol.RawConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A deletion waits at broker 1 on a connection that stays open, while broker 2 deletes the topic and creates it again. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SupersededChangeTest {
    private static final NodeName BROKER = NodeName.nameBroker(1);
    private static final NodeName OTHER_BROKER = NodeName.nameBroker(2);
    private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(3);

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1).setBrokerCount(2);

    private static LossyRelay relay;

    @BeforeAll
    static void startCluster() throws Exception {
        CLUSTER.start();
        relay = new LossyRelay(CLUSTER.getLayout().getAddress(NodeName.nameController(1)));
        CLUSTER.killNodes(BROKER);
        NodeSettings.changeSetting(CLUSTER, "controllers", "1@" + relay.getAddress(), BROKER);
        CLUSTER.startNodes(BROKER);
    }

    @AfterAll
    static void closeRelay() throws IOException {
        relay.close();
    }

    @BeforeEach
    void waitForBothBrokers() throws Exception {
        Conditions.waitUntil(
                "both brokers are active",
                () -> CLUSTER.getClients()
                                .getAdmin()
                                .describeCluster()
                                .nodes()
                                .get()
                                .size()
                        == 2);
    }

    @Test
    void refusesADeletionThatWaitedDuringAPause() throws Exception {
        createTopic("paused");
        createTopic("unchanged");
        try (RawConnection delayed = openConnection(BROKER)) {
            CLUSTER.pauseNodes(BROKER);
            try {
                delayed.sendRequest(createDeletion(List.of("unchanged")), 5);
                delayed.sendRequest(createDeletion(List.of("paused")), 5);
                recreateTopicAfterTimeout("paused");
            } finally {
                CLUSTER.resumeNodes(BROKER);
            }

            assertThat(receiveError(delayed, "unchanged")).isEqualTo(Errors.NONE);
            assertRefusalAndRetry(delayed, "paused");
        }
    }

    @Test
    void refusesADeletionThatWaitedForTheController() throws Exception {
        createTopic("isolated");
        try (RawConnection delayed = openConnection(BROKER)) {
            relay.setRefusing(true);
            try {
                delayed.sendRequest(createDeletion(List.of("isolated")), 5);
                recreateTopicAfterTimeout("isolated");
            } finally {
                relay.setRefusing(false);
            }

            assertRefusalAndRetry(delayed, "isolated");
        }
    }

    @Test
    void refusesALargeDeletionThatTheNetworkMayHaveDelayed() throws Exception {
        createTopic("large");
        List<String> names = new ArrayList<>(List.of("large"));
        for (int index = 0; index < 5000; index++) {
            names.add("absent-" + "x".repeat(230) + index);
        }
        try (RawConnection delayed = openConnection(BROKER)) {
            recreateTopicAfterTimeout("large");

            delayed.sendRequest(createDeletion(names), 5);

            assertRefusalAndRetry(delayed, "large");
        }
    }

    /** Runs last: a broker that is paused again right after this pause may date its waiting requests before both. */
    @Test
    @Order(Integer.MAX_VALUE)
    @ExpectedFailure("The deletion of an unknown topic does not reach the controller, and supersedes no creation")
    void refusesACreationThatWaitedDuringADeletionOfTheAbsentTopic() throws Exception {
        // The resumed broker can also fail the request because its session has ended, so the promise must hold in every
        // round.
        for (int round = 0; round < 8; round++) {
            waitForBothBrokers();
            Errors error = delayCreationDuringDeletion("revived-" + round);

            assertPromise(() -> assertThat(error).isNotEqualTo(Errors.NONE));
        }
    }

    private static Errors delayCreationDuringDeletion(String name) throws Exception {
        CreateTopicsResponseData response;
        try (RawConnection delayed = openConnection(BROKER)) {
            CLUSTER.pauseNodes(BROKER);
            try {
                delayed.sendRequest(createCreation(name), 5);
                Thread.sleep(CLIENT_TIMEOUT);
                try (RawConnection connection = openConnection(OTHER_BROKER)) {
                    connection.sendRequest(createDeletion(List.of(name)), 5);
                    assertThat(receiveError(connection, name)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
                }
            } finally {
                CLUSTER.resumeNodes(BROKER);
            }
            response = delayed.receiveResponse();
        }
        waitUntilBrokerServesClients();
        return Errors.forCode(response.topics().find(name).errorCode());
    }

    private static void assertRefusalAndRetry(RawConnection connection, String name) throws Exception {
        assertThat(receiveError(connection, name)).isEqualTo(Errors.NOT_CONTROLLER);
        waitUntilBrokerServesClients();
        Conditions.waitUntil("a repeated deletion finds the topic", () -> {
            connection.sendRequest(createDeletion(List.of(name)), 5);
            return receiveError(connection, name) == Errors.NONE;
        });
    }

    /** Until its image is current again, a broker that was cut off closes each connection that sends a request. */
    private static void waitUntilBrokerServesClients() throws Exception {
        Conditions.waitUntil("the broker no longer redirects its clients", () -> {
            try (RawConnection probe = openConnection(BROKER)) {
                DescribeClusterResponseData response = probe.call(new DescribeClusterRequestData(), 0);
                return response.errorCode() == Errors.NONE.code();
            }
        });
    }

    private static void recreateTopicAfterTimeout(String name) throws Exception {
        Thread.sleep(CLIENT_TIMEOUT);
        try (RawConnection connection = openConnection(OTHER_BROKER)) {
            connection.sendRequest(createDeletion(List.of(name)), 5);
            assertThat(receiveError(connection, name)).isEqualTo(Errors.NONE);
            CreateTopicsResponseData response = connection.call(createCreation(name), 5);
            assertThat(response.topics().find(name).errorCode()).isZero();
        }
    }

    private static RawConnection openConnection(NodeName broker) throws IOException {
        RawConnection connection = new RawConnection(CLUSTER.getLayout().getAddress(broker));
        connection.call(new ApiVersionsRequestData(), 0);
        return connection;
    }

    private static CreateTopicsRequestData createCreation(String name) {
        var creation = new CreateTopicsRequestData().setTimeoutMs(60_000);
        creation.topics()
                .add(new CreateTopicsRequestData.CreatableTopic()
                        .setName(name)
                        .setNumPartitions(1)
                        .setReplicationFactor((short) 1));
        return creation;
    }

    private static DeleteTopicsRequestData createDeletion(List<String> names) {
        return new DeleteTopicsRequestData().setTopicNames(names).setTimeoutMs(60_000);
    }

    private static Errors receiveError(RawConnection connection, String name) throws IOException {
        DeleteTopicsResponseData response = connection.receiveResponse();
        return Errors.forCode(response.responses().find(name).errorCode());
    }

    private static void createTopic(String name) throws Exception {
        CLUSTER.getClients().createTopic(new NewTopic(name, Map.of(0, List.of(2))));
    }
}
