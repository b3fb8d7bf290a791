package io.tierlog.server.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetFetchRetriesTest {
    private static final short VERSION = 9;
    private static final OffsetFetchRequestGroup GROUP = new OffsetFetchRequestGroup().setGroupId("billing");

    private final Simulation simulation = new Simulation(1);
    private final NodeEnvironment environment = simulation.createNode("reader").start();
    private final EventLoop loop = environment.threads().createEventLoop("shard");
    private final OffsetFetchRetries retries = new OffsetFetchRetries(loop, environment.clock());

    @ParameterizedTest
    @ValueSource(shorts = {2, 7, 8, 9})
    void returnsTheResponseOfTheNextCoordinator(short version) {
        byte[] expectedBody = encodeResponse(Errors.NONE, version);
        Queue<CompletableFuture<byte[]>> outcomes = new ArrayDeque<>(List.of(
                CompletableFuture.failedFuture(new RequestException(Errors.NOT_COORDINATOR, "The link has closed")),
                CompletableFuture.completedFuture(encodeResponse(Errors.NOT_COORDINATOR, version)),
                CompletableFuture.completedFuture(encodeResponse(Errors.COORDINATOR_NOT_AVAILABLE, version)),
                CompletableFuture.completedFuture(encodeResponse(Errors.COORDINATOR_LOAD_IN_PROGRESS, version)),
                CompletableFuture.completedFuture(expectedBody)));

        CompletableFuture<byte[]> response = retries.fetchOffsets(version, outcomes::remove);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(response).isCompletedWithValue(expectedBody);
    }

    @Test
    void repeatsNeitherOtherErrorsNorARefusalByTheMemoryLimit() {
        byte[] body = encodeResponse(Errors.GROUP_AUTHORIZATION_FAILED, VERSION);

        assertThat(retries.fetchOffsets(VERSION, () -> CompletableFuture.completedFuture(body)))
                .isCompletedWithValue(body);
        assertThat(retries.fetchOffsets(VERSION, () -> {
                    throw new RequestException(Errors.COORDINATOR_LOAD_IN_PROGRESS, "Too many pending requests");
                }))
                .isCompletedExceptionally();
    }

    @Test
    void failsAForwardedRequestWithoutACoordinatorOnlyAfterTheTimeout() {
        GroupForwarder forwarder = new GroupForwarder(
                new ShardMetadata(1, loop, () -> MetadataImage.EMPTY, this::rejectRequest, environment.clock()),
                environment.network(),
                environment.clock());
        RequestHeader header = new RequestHeader(ApiKeys.OFFSET_FETCH, VERSION, "consumer", 1);

        CompletableFuture<?> response = forwarder.handleRequest(
                new RequestContext(header, null, null, loop, 0, () -> {}, null),
                OffsetFetchRequest.Builder.forTopicNames(new OffsetFetchRequestData().setGroups(List.of(GROUP)), false)
                        .build(VERSION));

        simulation.runFor(Duration.ofSeconds(14));
        assertThat(response).isNotDone();
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(response.exceptionNow())
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.getError()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE));
    }

    private <R> CompletableFuture<R> rejectRequest(ControllerRequest<R> request) {
        throw new AssertionError("Unexpected request=" + request);
    }

    private static byte[] encodeResponse(Errors error, short version) {
        OffsetFetchResponse response =
                new OffsetFetchResponse.Builder(OffsetFetchResponse.groupError(GROUP, error, version)).build(version);
        return Utils.toArray(
                MessageUtil.toByteBufferAccessor(response.data(), version).buffer());
    }
}
