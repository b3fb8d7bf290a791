package io.tierlog.broker.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.broker.partition.FakePartition;
import io.tierlog.common.EpochStart;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** ListOffsets on a leader whose ISR is below its minimum size. */
class OffsetQueriesTest {
    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop =
            simulation.createNode("broker").start().threads().createEventLoop("shard");
    private final FakePartition partition = new FakePartition(0);
    private final CompletableFuture<Object> barrier = new CompletableFuture<>();

    @BeforeEach
    void appendRecords() {
        IntStream.range(0, 10).forEach(_ -> partition.appendBatch(1));
        partition.minimumIsr = false;
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "the epoch is committed and later records are not, true, 4, 7",
        "the high watermark equals the log end, false, 10, 10",
        "only records of this epoch are uncommitted, false, 8, 8"
    })
    void answersTheLatestOffsetOnceTheControllerConfirmsTheEpoch(
            String description, boolean epochMarkerCommitted, long epochStartOffset, long highWatermark) {
        setEpoch(epochMarkerCommitted, epochStartOffset, highWatermark);
        CompletableFuture<ListedOffset> latest = listOffset(ListOffsetsRequest.LATEST_TIMESTAMP);
        CompletableFuture<ListedOffset> afterLastRecord = listOffset(Long.MAX_VALUE);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(latest).as(description).isNotDone();

        barrier.complete(new ControllerRequest.Done());

        assertThat(simulation.await(latest)).isEqualTo(new ListedOffset(highWatermark, -1, FakePartition.LEADER_EPOCH));
        assertThat(simulation.await(afterLastRecord).offset()).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(longs = {ListOffsetsRequest.LATEST_TIMESTAMP, ListOffsetsRequest.MAX_TIMESTAMP, Long.MAX_VALUE})
    void refusesWhileAnEarlierLeaderMayHaveCommittedMore(long timestamp) {
        setEpoch(false, 10, 9);
        barrier.complete(new ControllerRequest.Done());

        assertThat(awaitError(listOffset(timestamp))).isEqualTo(Errors.OFFSET_NOT_AVAILABLE);
        assertThat(simulation
                        .await(listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP))
                        .offset())
                .isZero();
    }

    @Test
    void refusesOnAReadOnlyLeader() {
        partition.commitBatches();
        partition.electLeader(1, FakePartition.LEADER_EPOCH + 1, true);
        barrier.complete(new ControllerRequest.Done());

        assertThat(awaitError(listOffset(ListOffsetsRequest.LATEST_TIMESTAMP))).isEqualTo(Errors.OFFSET_NOT_AVAILABLE);
    }

    @Test
    void refusesIfTheBarrierShowsASuccessor() {
        partition.commitBatches();
        CompletableFuture<ListedOffset> latest = listOffset(ListOffsetsRequest.LATEST_TIMESTAMP);

        partition.electLeader(2, FakePartition.LEADER_EPOCH + 1, false);
        barrier.complete(new ControllerRequest.Done());

        assertThat(awaitError(latest)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    private void setEpoch(boolean epochMarkerCommitted, long epochStartOffset, long highWatermark) {
        partition.epochMarkerCommitted = epochMarkerCommitted;
        partition.epochs.set(0, new EpochStart(FakePartition.LEADER_EPOCH, epochStartOffset));
        partition.epochs.addFirst(new EpochStart(1, 0));
        partition.highWatermark = highWatermark;
    }

    private CompletableFuture<ListedOffset> listOffset(long timestamp) {
        ControllerClient controller = new ControllerClient() {
            @Override
            @SuppressWarnings("unchecked")
            public <R> CompletableFuture<R> sendRequest(ControllerRequest<R> request) {
                return (CompletableFuture<R>) barrier.copy();
            }
        };
        return LeaderRequest.runRequest(
                loop,
                controller,
                partition.served,
                -1,
                10_000,
                (LeaderRequest<ListedOffset> request) ->
                        OffsetQueries.listOffset(request, timestamp, false, CompletableFuture::allOf));
    }

    private Errors awaitError(CompletableFuture<?> result) {
        return ((RequestException) simulation.awaitFailure(result)).getError();
    }
}
