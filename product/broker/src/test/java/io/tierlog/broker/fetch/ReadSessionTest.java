package io.tierlog.broker.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.broker.partition.FakePartition;
import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.RecordBatches;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadSessionTest extends FetchFixture {
    @Test
    void returnsRecordsOnlyOnceTheyAreCommitted() {
        partition.appendBatch(10);
        var response = startFetch(openSession(0));
        assertThat(response).isNotDone();

        partition.commitBatches();
        partition.appendBatch(10);
        runShards();

        assertThat(getRead(response).records()).isEqualTo(partition.copyBatches(0, 1));
        assertThat(getRead(response).highWatermark()).isEqualTo(1);
    }

    @Test
    void waitsForMinBytesAcrossShardsWithoutCopying() {
        int sizeBytes = partition.appendBatch(100);
        partition.commitBatches();
        var response = startFetch(
                openSession(0, partitions),
                new ReadSession.FetchOptions(2 * sizeBytes, 1 << 20, MAX_WAIT_MS, false, ""));
        assertThat(response).isNotDone();
        assertThat(partition.copyCount).isZero();

        partitions.get(1).appendBatch(100);
        partitions.get(1).commitBatches();
        runShards();

        assertThat(response.resultNow())
                .filteredOn(read -> read.records().isReadable())
                .hasSize(2);
    }

    @Test
    void returnsAnEmptyLastBatchWithoutEndingTheWait() {
        var response = startFetchOfEmptyLastBatch(new ReadSession.FetchOptions(1, 1 << 20, MAX_WAIT_MS, false, ""));
        assertThat(response).isNotDone();
        assertThat(listRecords(simulation.await(response))).containsExactly(createEmptyBatch());
    }

    @Test
    void returnsAnEmptyLastBatchWithTheRecordsOfAnotherPartition() {
        var response = startFetchOfEmptyLastBatch(new ReadSession.FetchOptions(1, 1 << 20, MAX_WAIT_MS, false, ""));
        partitions.get(1).appendBatch(10);
        partitions.get(1).commitBatches();
        runShards();
        assertThat(listRecords(response.resultNow()))
                .containsExactlyInAnyOrder(createEmptyBatch(), partitions.get(1).copyBatches(0, 1));
    }

    @Test
    void withholdsAnEmptyLastBatchFromAClientThatCannotDecodeIt() {
        var response = startFetchOfEmptyLastBatch(
                new ReadSession.FetchOptions(1, 1 << 20, MAX_WAIT_MS, false, "", false, false, false));
        assertThat(response).isNotDone();
        assertThat(listRecords(simulation.await(response))).isEmpty();
    }

    @Test
    void continuesBehindAnEmptyBatchOnceARecordFollows() {
        var response = startFetchOfEmptyLastBatch(new ReadSession.FetchOptions(1, 1 << 20, MAX_WAIT_MS, false, ""));
        partition.appendBatch(10);
        partition.commitBatches();
        runShards();
        partition.coldReads.getLast().complete(partition.copyBatches(1, 2));
        runShards();
        assertThat(listRecords(response.resultNow())).containsExactly(partition.copyBatches(1, 2));
    }

    /** Compaction has removed the only record of the first partition. */
    private CompletableFuture<List<ReadSession.PartitionRead>> startFetchOfEmptyLastBatch(
            ReadSession.FetchOptions options) {
        partition.appendBatch(10);
        partition.commitBatches();
        partition.tailStartOffset = 1;
        var response = startFetch(openSession(0, partitions), options);
        partition.coldReads.getLast().complete(createEmptyBatch());
        runShards();
        return response;
    }

    private static ByteBuf createEmptyBatch() {
        ByteBuf batch = Unpooled.wrappedBuffer(new byte[RecordBatches.HEADER_BYTES]);
        RecordBatches.updateLengthAndCrc(batch);
        return batch;
    }

    private static List<ByteBuf> listRecords(List<ReadSession.PartitionRead> reads) {
        return reads.stream()
                .map(ReadSession.PartitionRead::records)
                .filter(ByteBuf::isReadable)
                .toList();
    }

    @Test
    void omitsUnchangedPartitionsFromLaterResponses() {
        ReadSession session = openSession(0, partitions);
        assertThat(simulation.await(startFetch(session))).hasSize(partitions.size());

        partition.appendBatch(10);
        partition.commitBatches();

        assertThat(getRead(startFetch(session)).partitionId()).isEqualTo(partition.served.getPartitionId());
    }

    @Test
    void exceedsMaxBytesOnlyWithOneBatchAndServesEachPartitionInTurn() {
        for (FakePartition each : partitions) {
            each.appendBatch(1000);
            each.commitBatches();
        }
        ReadSession session = openSession(0, partitions);
        Set<PartitionId> servedIds = new HashSet<>();
        for (int count = 0; count < partitions.size(); count++) {
            var reads =
                    startFetch(session, new ReadSession.FetchOptions(1, 100, MAX_WAIT_MS, false, ""))
                            .resultNow()
                            .stream()
                            .filter(read -> read.records().isReadable())
                            .toList();
            assertThat(reads).hasSize(1);
            servedIds.add(reads.getFirst().partitionId());
            session.updatePartition(reads.getFirst().partitionId(), 1, -1, -1, 1 << 20);
        }
        assertThat(servedIds).hasSize(partitions.size());
    }

    @Test
    void reportsAnOffsetAboveTheLogAsOutOfRangeOnlyAfterAConfirmation() {
        var response = startFetch(openSession(7));
        assertThat(response).isNotDone();

        partition.confirmations.getFirst().complete(null);
        runShards();

        assertThat(getRead(response).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void reportsSeveralPartitionsAsOutOfRangeWhoseConfirmationsCompleteAtDifferentTimes() {
        List<FakePartition> readPartitions = partitions.subList(0, 4);
        var response = startFetch(openSession(7, readPartitions));

        for (FakePartition each : readPartitions) {
            assertThat(response).isNotDone();
            each.confirmations.getFirst().complete(null);
            runShards();
        }

        assertThat(response).isCompleted();
        assertThat(response.resultNow())
                .hasSameSizeAs(readPartitions)
                .allMatch(read -> read.error() == Errors.OFFSET_OUT_OF_RANGE);
        assertThat(readPartitions).allMatch(each -> each.confirmations.size() == 1);
    }

    @Test
    void copiesNoRecordsInTheRoundsOfAFetchThatWaitsForAConfirmation() {
        FakePartition live = partitions.get(1);
        ReadSession session = openSession(0, List.of(live));
        session.updatePartition(partition.served.getPartitionId(), 7, -1, -1, 1 << 20);
        var response = startFetch(session);
        for (int count = 0; count < 10; count++) {
            live.appendBatch(10);
            live.commitBatches();
            runShards();
        }
        partition.confirmations.getFirst().complete(null);
        runShards();

        assertThat(listRecords(response.resultNow())).containsExactly(live.copyBatches(0, 10));
        assertThat(response.resultNow()).anyMatch(read -> read.error() == Errors.OFFSET_OUT_OF_RANGE);
        assertThat(live.copyCount).as("the first batch, and the response").isEqualTo(2);
    }

    @Test
    void confirmsAgainForTheNextFetchAtTheSamePosition() {
        ReadSession session = openSession(7);
        var firstResponse = startFetch(session);
        partition.confirmations.getFirst().complete(null);
        assertThat(simulation.await(firstResponse).getFirst().error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);

        var response = startFetch(session);
        simulation.await(response);

        assertThat(getRead(response).error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(partition.confirmations).hasSize(2);
    }

    @Test
    void givesARetriableErrorForAnOffsetAboveTheLogWithoutAConfirmation() {
        var response = startFetch(openSession(7));
        simulation.await(response);

        assertThat(getRead(response).error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void withholdsRecordsUntilTheEpochMarkerIsCommitted() {
        partition.appendBatch(10);
        partition.commitBatches();
        partition.epochMarkerCommitted = false;
        var response = startFetch(openSession(0));
        assertThat(response).isNotDone();

        partition.epochMarkerCommitted = true;
        partition.commitBatches();
        runShards();

        assertThat(getRead(response).records()).isEqualTo(partition.copyBatches(0, 1));
    }

    @Test
    void reportsWhereTheConsumersEpochEnds() {
        partition.appendBatch(10);
        partition.appendBatch(10);
        partition.commitBatches();
        partition.epochs.set(0, new EpochStart(FakePartition.LEADER_EPOCH, 1));
        partition.epochs.addFirst(new EpochStart(3, 0));
        ReadSession session = openSession(0);
        session.updatePartition(partition.served.getPartitionId(), 2, -1, 3, 1 << 20);

        assertThat(getRead(startFetch(session)).divergingPosition()).isEqualTo(new LogPosition(3, 1));
    }

    @ParameterizedTest
    @CsvSource({"4, FENCED_LEADER_EPOCH", "6, UNKNOWN_LEADER_EPOCH"})
    void refusesAnotherLeaderEpoch(int leaderEpoch, Errors expectedError) {
        ReadSession session = openSession(0);
        session.updatePartition(partition.served.getPartitionId(), 0, leaderEpoch, -1, 1 << 20);

        assertThat(getRead(startFetch(session)).error()).isEqualTo(expectedError);
    }

    @Test
    void endsAWaitingFetchWhenTheLeaderChanges() {
        var response = startFetch(openSession(0));

        partition.electLeader(2, FakePartition.LEADER_EPOCH + 1, false);
        runShards();

        assertThat(getRead(response).error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @ParameterizedTest
    @CsvSource({"true, rack-1, NONE", "true, '', NOT_LEADER_OR_FOLLOWER", "false, rack-1, NOT_LEADER_OR_FOLLOWER"})
    void servesFromAFollowerOnlyWhileItFollowsAndTheClientHasARack(
            boolean following, String rack, Errors expectedError) {
        partition.appendBatch(10);
        partition.commitBatches();
        partition.electLeader(2, FakePartition.LEADER_EPOCH + 1, false);
        partition.following = following;

        var response = startFetch(openSession(0), new ReadSession.FetchOptions(1, 1 << 20, MAX_WAIT_MS, true, rack));

        assertThat(getRead(response).error()).isEqualTo(expectedError);
    }

    @Test
    void givesTheResultOfAColdReadToTheClientsNextFetch() {
        partition.appendBatch(10);
        partition.commitBatches();
        partition.tailStartOffset = 1;
        ReadSession session = openSession(0);
        var firstResponse = startFetch(session, new ReadSession.FetchOptions(1, 1 << 20, 0, false, ""));
        simulation.await(firstResponse);
        assertThat(getRead(firstResponse).records().isReadable()).isFalse();

        partition.coldReads.getFirst().complete(partition.copyBatches(0, 1));

        assertThat(getRead(startFetch(session)).records()).isEqualTo(partition.copyBatches(0, 1));
        assertThat(partition.coldReads).hasSize(1);
    }

    @Test
    void waitsForAColdReadWhoseEarlierResultExpiredUnused() {
        for (FakePartition each : partitions) {
            each.appendBatch(10);
            each.commitBatches();
        }
        partition.tailStartOffset = 1;
        ReadSession session = openSession(0, partitions);
        assertThat(startFetch(session)).isDone();
        partition.coldReads.getLast().complete(partition.copyBatches(0, 1));
        simulation.runFor(Duration.ofSeconds(5));

        var response = startFetch(session);
        partition.coldReads.getLast().complete(partition.copyBatches(0, 1));
        runShards();

        assertThat(partition.coldReads).hasSize(2);
        assertThat(listRecords(response.resultNow())).hasSameSizeAs(partitions);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForARepeatedReadOnlyWhileItsOtherResultsBlockNoRead(boolean isContended) {
        List<FakePartition> coldPartitions = partitions.subList(0, 2);
        for (FakePartition each : coldPartitions) {
            each.appendBatch(10);
            each.commitBatches();
            each.tailStartOffset = 1;
        }
        ReadSession session = openSession(0, coldPartitions);
        simulation.await(startFetch(session, new ReadSession.FetchOptions(1, 1 << 20, 0, false, "")));
        coldPartitions.forEach(each -> each.coldReads.getLast().complete(each.copyBatches(0, 1)));
        simulation.runFor(Duration.ofSeconds(5));

        var response = startFetch(session);
        if (isContended) {
            assertThat(partition.coldMemory.acquirePermit("other", Long.MAX_VALUE))
                    .isNotDone();
        }
        partition.coldReads.getLast().complete(partition.copyBatches(0, 1));
        runShards();

        assertThat(response.isDone()).isEqualTo(isContended);
    }

    @Test
    void passesAColdReadToAnotherConnectionOfTheClientOnlyAfterItsSessionHasClosed() {
        partition.appendBatch(10);
        partition.commitBatches();
        partition.tailStartOffset = 1;
        ReadSession.FetchOptions immediate = new ReadSession.FetchOptions(1, 1 << 20, 0, false, "");
        simulation.await(startFetch(openSession(0), immediate));
        ReadSession closedSession = openSession(0);
        simulation.await(startFetch(closedSession, immediate));
        assertThat(partition.coldReads).hasSize(2);

        closedSession.close();
        partition.coldReads.getLast().complete(partition.copyBatches(0, 1));

        assertThat(getRead(startFetch(openSession(0))).records()).isEqualTo(partition.copyBatches(0, 1));
        assertThat(partition.coldReads).hasSize(2);
    }
}
