package io.tierlog.tiering;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.common.transaction.TransactionMarkers;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.tiering.read.ColdReadRequest;
import java.time.Duration;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** The shard of the fixture has memory for 8,192 transactions, which is below the limit of one partition. */
class TransactionBudgetTest {
    private static final int PARTITION_COUNT = 10;

    private final TieringFixture fixture = new TieringFixture(1, PARTITION_COUNT);

    @Test
    void evictsAbortedTransactionsThatAreSpreadOverManyPartitions() {
        abortTransactions();
        fixture.simulation.runFor(Duration.ofSeconds(30));

        assertThat(fixture.leader.logs.stream()
                        .mapToInt(log -> log.getTransactions().getEntryCount())
                        .sum())
                .isLessThan(4096);
        assertThat(fixture.getRemoteLog(0).endOffset())
                .as("uploads of the partition with one transaction")
                .isZero();
        for (PartitionTiering tiering : fixture.leader.tieredLogs) {
            var result = fixture.simulation.await(tiering.readBatches(new ColdReadRequest(0, 2, 4096, true, "reader")));
            result.discardBatches();
            assertThat(result.getAbortedTransactions()).contains(new AbortedTransaction(1, 0, 1));
        }
    }

    @Test
    void refusesTransactionsOfLargeIndexesUntilTheyAreEvicted() {
        fixture.controller.faultInjector = _ -> TestController.Fault.LOSE_REQUEST;
        abortTransactions();
        assertThat(fixture.leader.logs)
                .filteredOn(log -> !log.getTransactions().isFull())
                .containsExactly(fixture.leader.logs.getFirst());

        fixture.controller.faultInjector = _ -> TestController.Fault.NONE;
        fixture.simulation.runFor(Duration.ofMinutes(1));
        assertThat(fixture.leader.logs).noneMatch(log -> log.getTransactions().isFull());
    }

    @Test
    @ExpectedFailure("A follower cannot close segments, so the aborted transactions of its leaders exceed its budget")
    void keepsTheAbortedTransactionsOfAFollowerWithinTheBudget() {
        fixture.leader.runOnShard(() -> fixture.leader.tieredLogs.forEach(PartitionTiering::stopLeading));
        abortTransactions();
        fixture.simulation.runFor(Duration.ofSeconds(30));

        int entryCount = fixture.leader.logs.stream()
                .mapToInt(log -> log.getTransactions().getEntryCount())
                .sum();
        assertPromise(() -> assertThat(entryCount).isLessThanOrEqualTo(8192));
    }

    /** Aborts one transaction in the first partition, and 1,000 in each other one. */
    private void abortTransactions() {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            for (int sequence = 0; sequence < (partition == 0 ? 1 : 1000); sequence++) {
                MemoryRecords records = MemoryRecords.withTransactionalRecords(
                        Compression.NONE, 1, (short) 0, sequence, new SimpleRecord(1000, new byte[1]));
                fixture.appendBatch(partition, Unpooled.copiedBuffer(records.buffer()));
                fixture.appendBatch(partition, TransactionMarkers.createMarker(1, (short) 0, false, 0, 1000));
            }
            fixture.leader.commitLog(partition);
        }
    }
}
