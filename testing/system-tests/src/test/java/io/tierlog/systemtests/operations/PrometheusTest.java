package io.tierlog.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The metrics, and the unchanged rules and dashboard of the release archive, with a real Prometheus. */
@Tag("external")
class PrometheusTest {
    private static final Path MONITORING_DIRECTORY =
            Programs.REPOSITORY_ROOT.resolve("product/cli/src/main/distribution/monitoring");
    private static final Path RULES_FILE = MONITORING_DIRECTORY.resolve("alerts.yml");
    private static final Path DASHBOARD_FILE = MONITORING_DIRECTORY.resolve("grafana-dashboard.json");

    /** Only a node with TLS exports it. */
    private static final String TLS_METRIC = "tierlog_tls_certificate_expiry_timestamp_seconds";

    @RegisterExtension
    final TestCluster cluster = new TestCluster().useLocalAcknowledgements().setControllerCount(1);

    @Test
    void promtoolAcceptsTheMetricsAndTheRules() throws Exception {
        String promtool = Programs.findProgram("promtool");
        Programs.runProgram(
                        "",
                        promtool,
                        "check",
                        "config",
                        MONITORING_DIRECTORY.resolve("prometheus.yml").toString())
                .requireSuccess();
        Programs.runProgram("", promtool, "check", "rules", "--lint-fatal", RULES_FILE.toString())
                .requireSuccess();

        cluster.setReaderCount(1).setNodeSetting("metadata.source", "bucket").start();
        Set<String> exportedNames = new TreeSet<>(Set.of(TLS_METRIC));
        for (NodeName node : Monitoring.listServers(cluster)) {
            Monitoring.waitUntilReady(cluster, node);
            String metrics = Monitoring.getPath(cluster, node, "/metrics").body();
            Programs.runProgram(metrics, promtool, "check", "metrics").requireSuccess();
            exportedNames.addAll(findMetricNames(metrics));
        }
        assertThat(exportedNames)
                .containsAll(findMetricNames(Files.readString(RULES_FILE)))
                .containsAll(findMetricNames(Files.readString(DASHBOARD_FILE)))
                .containsAll(findMetricNames(Files.readString(Programs.REPOSITORY_ROOT.resolve("docs/monitoring.md"))));
    }

    @Test
    void firesTheUploadLagAlertInAStoreOutage() throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic("events", 1);
        String groupId = "a\"b\\c\nd";
        clients.getAdmin()
                .alterConsumerGroupOffsets(groupId, Map.of(new TopicPartition("events", 0), new OffsetAndMetadata(100)))
                .all()
                .get();
        startPrometheus(Map.of());
        Conditions.waitUntil(
                "every node is scraped",
                () -> runQuery("sum(tierlog_ready)").at("/0/value/1").asInt() == 4);

        String alertQuery = "ALERTS{alertname='TierlogUploadLag', alertstate='firing'}";
        assertThat(runQuery(alertQuery)).isEmpty();
        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.RESET));
        clients.produceValues(new TopicPartition("events", 0), Monitoring.createValues(300));
        Conditions.waitUntil(
                "the alert fires for every replica",
                Conditions.TIMEOUT.plusMinutes(1),
                () -> runQuery(alertQuery).size() == 3);
        assertThat(runQuery("ALERTS{severity='critical', alertstate='firing', alertname!='TierlogDiskFullSoon'}"))
                .isEmpty();
        assertThat(Monitoring.getJson(getApiUri("rules")).findValuesAsText("health"))
                .containsOnly("ok");
        for (String expression :
                Monitoring.MAPPER.readTree(DASHBOARD_FILE.toFile()).findValuesAsText("expr")) {
            String query = expression.replace("$job", "tierlog").replace("$__rate_interval", "1m");
            Conditions.waitUntil(
                    query + " has data", () -> !runQuery(query).isEmpty() || query.contains("time_until_full"));
        }

        clients.readPartition(new TopicPartition("events", 0));
        Conditions.waitUntil(
                "the topic's bytes are counted in both directions",
                () -> !runQuery(
                                "sum(tierlog_topic_fetched_bytes_total{topic='events'}) == sum(tierlog_topic_produced_bytes_total{topic='events'}) > 0")
                        .isEmpty());
        Conditions.waitUntil(
                "the group lags",
                () -> runQuery("tierlog_group_lag_records == 200 and tierlog_group_lag_seconds >= 10")
                        .at("/0/metric/group")
                        .asText()
                        .equals(groupId));
        assertThat(runQuery("ALERTS{alertname='TierlogGroupLag'}")).isEmpty();
        cluster.getStoreFaults().setRules();
        Conditions.waitUntil("the alert ends", () -> runQuery(alertQuery).isEmpty());
        cluster.killNodes(NodeName.nameController(1));
        Conditions.waitUntil(
                "the lack of a controller is noticed",
                () -> runQuery("ALERTS{alertname='TierlogNoActiveController'}").size() == 1);
        cluster.killNodes(cluster.listNodes(NodeName.Kind.BROKER));
        Conditions.waitUntil(
                "the lack of any node is noticed",
                () -> runQuery("ALERTS{alertname='TierlogClusterDown', severity='critical'}")
                                .size()
                        == 1);
    }

    /** The threshold is too long for a running cluster, so promtool evaluates the rule on a given series. */
    @Test
    void firesTheGroupLagAlertAfterFifteenMinutes() throws Exception {
        Path testFile =
                Files.writeString(cluster.getDirectory().getPath().resolve("lag-test.yml"), """
                rule_files: ['%s']
                tests:
                  - interval: 1m
                    input_series:
                      - {series: 'tierlog_group_lag_seconds{job="tierlog",group="billing",topic="events"}', values: '0+60x30'}
                    promql_expr_test:
                      - {expr: 'count(ALERTS{alertname="TierlogGroupLag"})', eval_time: 15m, exp_samples: []}
                      - expr: 'count(ALERTS{alertname="TierlogGroupLag",alertstate="firing",group="billing",topic="events"})'
                        eval_time: 30m
                        exp_samples: [{labels: '{}', value: 1}]
                """.formatted(RULES_FILE));

        Programs.runProgram("", Programs.findProgram("promtool"), "test", "rules", testFile.toString())
                .requireSuccess();
    }

    @ParameterizedTest
    @ValueSource(strings = {"tierlog_standby_lag_seconds", "tierlog_standby_missing_object_seconds"})
    void firesTheStandbyAlertAfterFifteenMinutes(String metricName) throws Exception {
        Path testFile = Files.writeString(
                cluster.getDirectory().getPath().resolve("standby-test.yml"), """
                rule_files: ['%s']
                tests:
                  - interval: 1m
                    input_series:
                      - {series: '%s{job="standby",instance="reader-1"}', values: '0+60x30'}
                    promql_expr_test:
                      - {expr: 'count(ALERTS{alertname="TierlogStandbyLag"})', eval_time: 15m, exp_samples: []}
                      - expr: 'count(ALERTS{alertname="TierlogStandbyLag",alertstate="firing",instance="reader-1"})'
                        eval_time: 25m
                        exp_samples: [{labels: '{}', value: 1}]
                """.formatted(RULES_FILE, metricName));
        Programs.runProgram("", Programs.findProgram("promtool"), "test", "rules", testFile.toString())
                .requireSuccess();
    }

    @Test
    void scrapesASecuredCluster() throws Exception {
        SecuredCluster secured = SecuredCluster.start(cluster.setBrokerCount(1));
        secured.createUser("prometheus");
        secured.allowOperation("prometheus", AclOperation.DESCRIBE, ResourceType.CLUSTER, "kafka-cluster");

        startPrometheus(Map.of(
                "scheme", "https",
                "tls_config",
                        Map.of("ca_file", secured.authority().getAuthorityFile().toString()),
                "basic_auth", Map.of("username", "prometheus", "password", SecuredCluster.PASSWORD)));

        Conditions.waitUntil(
                "both nodes report a valid certificate",
                () -> runQuery(TLS_METRIC + " > time()").size() == 2);
    }

    private static List<String> findMetricNames(String text) {
        return Pattern.compile("tierlog_\\w+")
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private void startPrometheus(Map<String, ?> securitySettings) throws IOException {
        List<String> targets = new ArrayList<>();
        for (NodeName node : Monitoring.listServers(cluster)) {
            targets.add(Monitoring.getNodeUri(cluster, node, "/").getAuthority());
        }
        Map<String, Object> job = new HashMap<>(securitySettings);
        job.put("job_name", "tierlog");
        job.put("static_configs", List.of(Map.of("targets", targets)));
        Path directory = cluster.getDirectory().getPath();
        Path configFile = directory.resolve("prometheus.yml");
        Monitoring.MAPPER.writeValue(
                configFile.toFile(),
                Map.of(
                        "global", Map.of("scrape_interval", "2s", "evaluation_interval", "2s"),
                        "rule_files", List.of(RULES_FILE.toString()),
                        "scrape_configs", List.of(job)));
        cluster.addResource(new ServiceProcess(
                new ProcessBuilder(
                        Programs.findProgram("prometheus"),
                        "--config.file=" + configFile,
                        "--storage.tsdb.path=" + directory.resolve("prometheus/data"),
                        "--web.listen-address=" + getApiUri("").getAuthority()),
                directory.resolve("prometheus.log")));
    }

    private JsonNode runQuery(String expression) throws IOException, InterruptedException {
        JsonNode response =
                Monitoring.getJson(getApiUri("query?query=" + URLEncoder.encode(expression, StandardCharsets.UTF_8)));
        if (!response.path("status").asText().equals("success")) {
            throw new IOException("The query %s failed: %s".formatted(expression, response));
        }
        return response.at("/data/result");
    }

    private URI getApiUri(String path) {
        return URI.create(
                "http://127.0.0.1:%d/api/v1/%s".formatted(cluster.getBasePort() + Monitoring.SPARE_PORT_OFFSET, path));
    }
}
