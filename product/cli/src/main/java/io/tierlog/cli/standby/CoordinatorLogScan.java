package io.tierlog.cli.standby;

import io.tierlog.controller.standby.SkippedRecords;
import io.tierlog.controller.standby.TornTransactions;
import io.tierlog.coordinator.log.EntryCodec;
import io.tierlog.coordinator.log.GroupRecord;
import java.io.IOException;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Adds to {@code transactions} what one segment of the offsets topic has: the transactional ids, and the groups with offsets in doubt. */
final class CoordinatorLogScan implements SkippedRecords.BatchVisitor {
    private final TornTransactions transactions;
    private final EntryCodec.Decoder decoder = new EntryCodec.Decoder();

    CoordinatorLogScan(TornTransactions transactions) {
        this.transactions = transactions;
    }

    @Override
    public void visitBatch(RecordBatch batch) throws IOException {
        for (var fragment : batch) {
            for (GroupRecord record : decoder.decodeFragment(fragment.value(), "offset=" + fragment.offset())) {
                if (record instanceof GroupRecord.TransactionChanged change) {
                    transactions.addTransactionalId(change.producer().producerId(), change.transactionalId());
                } else if (record instanceof GroupRecord.OffsetsStaged staged) {
                    transactions.addGroup(staged.producer().producerId(), staged.groupId(), batch.maxTimestamp());
                }
            }
        }
    }
}
