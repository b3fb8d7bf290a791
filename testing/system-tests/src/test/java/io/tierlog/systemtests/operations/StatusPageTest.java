package io.tierlog.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("external")
class StatusPageTest {
    private static final String MARKUP = "<img src=x onerror=alert(1)><b>&amp;</b>";
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final String IS_FIRST_NAME_VISIBLE = """
            const cell = document.querySelector('#partitions td');
            const bounds = cell.getBoundingClientRect();
            return cell.scrollWidth <= cell.clientWidth && bounds.left >= 0 && bounds.right <= innerWidth;""";

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setNodeSetting("rack", MARKUP);

    @Test
    void showsBrokersThroughputAndRangesOfThousandsOfPartitions() throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic(PARTITION.topic(), 1);
        clients.createTopic(new NewTopic(
                "positions",
                IntStream.range(0, 3000)
                        .boxed()
                        .collect(Collectors.toMap(index -> index, index -> List.of(1 + index % 2)))));
        clients.produceValues(PARTITION, Monitoring.createValues(300));
        clients.flushAndEvict(PARTITION.topic());
        Browser browser = cluster.addResource(
                new Browser(cluster.getDirectory().getPath(), cluster.getBasePort() + Monitoring.SPARE_PORT_OFFSET));

        browser.openPage(Monitoring.getNodeUri(cluster, NodeName.nameBroker(1), "/"));
        browser.waitForText("#health", "Healthy");

        assertThat(browser.getTexts("#brokers td:nth-child(3)")).containsExactly(MARKUP, MARKUP, MARKUP);
        assertThat(browser.getTexts("img, b")).isEmpty();

        clients.produceValues(PARTITION, List.of("local"));
        browser.waitForText("#partitions tr", "[0, 300)\t[300, 301)");
        Conditions.waitUntil("the page shows throughput", () -> {
            clients.produceValues(PARTITION, Monitoring.createValues(100));
            return browser.getTexts("#totals dd").getFirst().matches("[1-9][\\d.]* [KM]iB/s");
        });

        Conditions.waitUntil("the page shows the latencies of the write path", () -> {
            clients.produceValues(PARTITION, Monitoring.createValues(100));
            return browser.getTexts("#latencies td:nth-child(2)").containsAll(List.of("WAL sync", "PutObject"));
        });
        assertThat(browser.getTexts("#latencies td:nth-child(5)")).allMatch(text -> text.matches("[\\d.]+ ms"));

        browser.waitForText("#topics tr", "positions\t3,000\t0");
        browser.clickElement("#sort-by-rate");
        Conditions.waitUntil("the busiest partition is first", () -> {
            clients.produceValues(new TopicPartition("positions", 2000), Monitoring.createValues(500));
            return browser.getTexts("#partitions td:first-child").getFirst().equals("positions-2000");
        });
        browser.clickElement("#sort-by-rate");
        browser.waitForText("#page-range", "1 to 50 of 3,001");
        browser.clickElement("#next-page");
        assertThat(browser.getTexts("#partitions td:first-child")).hasSize(50).startsWith("positions-49");
        browser.typeText("#filter", "-299");
        assertThat(browser.getTexts("#partitions td:first-child")).hasSize(11).endsWith("positions-2999");
        // WebDriver's code of the backspace key.
        browser.typeText("#filter", "\uE003".repeat(4));

        cluster.killNodes(NodeName.nameBroker(3));
        browser.clickElement("#only-unhealthy");
        browser.waitForText("#problems li", "Broker 3 is down");
        Conditions.waitUntil("only the under-replicated partition is listed", () -> {
            List<String> rows = browser.getTexts("#partitions tr");
            return rows.size() == 1 && rows.getFirst().matches("(?s)events-0.*under-replicated.*");
        });
        assertThat(browser.getErrors()).isEmpty();

        cluster.killNodes(NodeName.nameController(1), NodeName.nameBroker(2));
        browser.waitForText("#partitions tr:first-child", "leader does not answer");

        cluster.pauseNodes(NodeName.nameBroker(1));
        browser.waitForText("#error", "no response for 4 s");
        cluster.killNodes(NodeName.nameBroker(1));
        browser.waitForText("#error", "Failed to fetch");
        browser.waitForText("#error", "out of date");
        assertThat(browser.getTexts("#health")).containsExactly("Unknown");
        assertThat(browser.getErrors()).isNotEmpty();
    }

    @Test
    void listsAnOfflinePartitionFirstAndKeepsItsIndexVisibleOnAPhone() throws Exception {
        TestClients clients = cluster.start();
        String topic = "depot-scans-".repeat(20) + "v1";
        clients.createTopic(new NewTopic(topic, 200, (short) 3));
        clients.createTopic(new NewTopic(topic + "-single", Map.of(0, List.of(1), 1, List.of(3))));
        Browser browser = cluster.addResource(
                new Browser(cluster.getDirectory().getPath(), cluster.getBasePort() + Monitoring.SPARE_PORT_OFFSET));
        browser.openPage(Monitoring.getNodeUri(cluster, NodeName.nameBroker(1), "/"));

        cluster.killNodes(NodeName.nameBroker(3));

        browser.waitForText("#partitions tr:nth-child(50)", "under-replicated");
        browser.waitForText("#partitions tr:first-child", "…-1\toffline");
        assertThat(browser.runScript(IS_FIRST_NAME_VISIBLE).asBoolean()).isTrue();
        browser.setScreenWidth(360);
        assertThat(browser.runScript("const panel = document.querySelector('#partitions').closest('.panel');"
                                + "panel.scrollLeft = panel.scrollWidth; return panel.scrollLeft")
                        .asInt())
                .isGreaterThan(360);
        assertThat(browser.runScript(IS_FIRST_NAME_VISIBLE).asBoolean()).isTrue();
    }

    @Test
    void showsGroupLagOverHttpsAndUpdatesWhileTextIsSelected() throws Exception {
        SecuredCluster secured = SecuredCluster.start(cluster);
        secured.createUser("operator");
        secured.allowOperation("operator", AclOperation.DESCRIBE, ResourceType.CLUSTER, "kafka-cluster");
        TestClients clients = cluster.getClients();
        clients.createTieredTopic(PARTITION.topic(), 1);
        clients.produceValues(PARTITION, Monitoring.createValues(300));
        Browser browser = cluster.addResource(
                new Browser(cluster.getDirectory().getPath(), cluster.getBasePort() + Monitoring.SPARE_PORT_OFFSET));

        browser.openPage(URI.create("https://operator:%s@%s/"
                .formatted(
                        URLEncoder.encode(SecuredCluster.PASSWORD, StandardCharsets.UTF_8)
                                .replace("+", "%20"),
                        Monitoring.getNodeUri(cluster, NodeName.nameBroker(1), "/")
                                .getAuthority())));
        clients.getAdmin()
                .alterConsumerGroupOffsets(MARKUP, Map.of(PARTITION, new OffsetAndMetadata(100)))
                .all()
                .get();
        browser.waitForText("#groups tr", MARKUP + "\tevents\t200");
        browser.waitForText("#health", "Healthy");
        browser.runScript("getSelection().selectAllChildren(document.querySelector('#brokers td:nth-child(3)'))");
        cluster.killNodes(NodeName.nameBroker(3));

        browser.waitForText("#health", "Needs attention");
        browser.waitForText("#problems li", ": events-0, __consumer_offsets-");
        assertThat(browser.runScript("return getSelection().toString()").asText())
                .isEqualTo(MARKUP);
        assertThat(browser.getErrors()).isEmpty();
    }
}
