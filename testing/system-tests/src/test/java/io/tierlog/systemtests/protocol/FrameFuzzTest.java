package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.Endpoint;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Sends random well-formed and damaged requests of every type to a broker. The system properties {@code fuzz.seconds} and
 * {@code fuzz.seed} set the duration and the first seed.
 */
class FrameFuzzTest {
    private static final int REQUESTS_PER_SEED = 400;

    /** These can wait for as long as the random request says, or, for Produce, need no response. */
    private static final Set<ApiKeys> UNAWAITED_KEYS =
            EnumSet.of(ApiKeys.PRODUCE, ApiKeys.JOIN_GROUP, ApiKeys.SYNC_GROUP);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setNodeSetting("shard.count", "2");

    @Test
    @Timeout(value = 1, unit = TimeUnit.DAYS)
    void survivesRandomRequests() throws Exception {
        TestClients clients = cluster.start();
        NodeName broker = NodeName.nameBroker(1);
        Endpoint address = cluster.getLayout().getAddress(broker);
        RawTopic untouched = RawTopic.create(clients, 1, Map.of());
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Long.getLong("fuzz.seconds", 10));
        try (RawConnection otherClient = new RawConnection(address)) {
            long firstSeed = Long.getLong("fuzz.seed", 1);
            for (long seed = firstSeed; seed == firstSeed || System.nanoTime() - deadlineNanos < 0; seed++) {
                List<ApiKeys> apiKeys =
                        otherClient.<ApiVersionsResponseData>call(new ApiVersionsRequestData(), 0).apiKeys().stream()
                                .map(entry -> ApiKeys.forId(entry.apiKey()))
                                .toList();
                sendRequests(address, apiKeys, seed, RawTopic.create(clients, 2, Map.of()));

                assertThat(untouched.produceBatch(otherClient, 0, RawTopic.createBatch("value")))
                        .as("seed=%d", seed)
                        .isEqualTo(seed - firstSeed);
                for (NodeName node : cluster.getLayout().listNodes()) {
                    assertThat(cluster.getDirectory().getNode(node).isRunning())
                            .as("%s runs after seed=%d", node, seed)
                            .isTrue();
                }
                assertThat(findErrors(cluster.getDirectory().getNode(broker).getLogFile()))
                        .as("seed=%d", seed)
                        .isEmpty();
                Set<String> topics =
                        new HashSet<>(clients.getAdmin().listTopics().names().get());
                topics.remove(untouched.name());
                clients.getAdmin().deleteTopics(topics).all().get();
                System.out.println("Passed seed=" + seed);
            }
        }
        Conditions.waitUntil("the requests hold no memory", () -> {
            Map<String, Double> metrics = clients.getOperatorClient()
                    .sendRequest(address, new OperatorRequest.DescribeBroker())
                    .metrics();
            return metrics.get("client_request_bytes") == 0 && metrics.get("client_unwritten_bytes") == 0;
        });
    }

    /** Returns each logged error with the start of its stack trace. */
    private static List<String> findErrors(Path logFile) throws IOException {
        return Pattern.compile(" ERROR (.*\\R){1,5}")
                .matcher(Files.readString(logFile))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private static void sendRequests(Endpoint address, List<ApiKeys> advertisedKeys, long seed, RawTopic topic)
            throws IOException {
        Random random = new Random(seed);
        RandomRequests requests = new RandomRequests(seed, topic);
        List<ApiKeys> allKeys = Arrays.stream(ApiKeys.values())
                .filter(ApiKeys::hasValidVersion)
                .filter(key -> key.latestVersion(false) >= key.oldestVersion())
                .toList();
        for (int count = 0; count < REQUESTS_PER_SEED; count++) {
            List<ApiKeys> keys = switch (random.nextInt(8)) {
                case 0 -> allKeys;
                case 1, 2 -> List.of(ApiKeys.PRODUCE, ApiKeys.FETCH);
                default -> advertisedKeys;
            };
            ApiKeys apiKey = keys.get(random.nextInt(keys.size()));
            // An early deletion would leave only requests for an unknown topic.
            if (apiKey == ApiKeys.DELETE_TOPICS && count < REQUESTS_PER_SEED * 0.9) {
                continue;
            }
            boolean isOperatorRequest = random.nextInt(8) == 0;
            byte[] frame = isOperatorRequest ? requests.createOperatorRequest() : requests.createRequest(apiKey);
            boolean damaged = random.nextBoolean();
            try (RawConnection connection = new RawConnection(address)) {
                connection.sendFrame(damaged ? requests.damageRequest(frame) : frame);
                if (isOperatorRequest || (!UNAWAITED_KEYS.contains(apiKey) && !(damaged && apiKey == ApiKeys.FETCH))) {
                    connection.receiveFrame();
                }
            } catch (EOFException | SocketException _) {
                // Closing the connection is the answer to a request that cannot be parsed.
            } catch (IOException e) {
                throw new AssertionError(
                        "No response to %s in request %d of seed=%d"
                                .formatted(isOperatorRequest ? "the operator API" : apiKey, count, seed),
                        e);
            }
        }
    }
}
