package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.tiering.limit.FairBudget;
import java.util.List;

/** The batches of a cold read, which count against the broker's cold read memory until they are taken or discarded. */
public final class ColdReadResult {
    private final ByteBuf batches;
    private final long endOffset;
    private final FairBudget.Permit permit;
    private final List<AbortedTransaction> abortedTransactions;

    public ColdReadResult(ByteBuf batches, List<AbortedTransaction> abortedTransactions, FairBudget.Permit permit) {
        this.abortedTransactions = abortedTransactions;
        this.batches = batches;
        this.endOffset = RecordBatches.findEndOffset(batches);
        this.permit = permit;
        permit.resize(batches.readableBytes());
    }

    /** Returns the batches, which this result still owns. */
    public ByteBuf getBatches() {
        return batches;
    }

    public long getEndOffset() {
        return endOffset;
    }

    /** Returns the aborted transactions that overlap the batches of a stable read. */
    public List<AbortedTransaction> getAbortedTransactions() {
        return abortedTransactions;
    }
    /** Releases the memory reservation, and passes the batches to the caller, who releases them. */
    public ByteBuf takeBatches() {
        permit.release();
        return batches;
    }

    public void discardBatches() {
        takeBatches().release();
    }

    /** Returns whether other reads of this tier wait for memory. */
    public boolean isMemoryContended() {
        return permit.getShare().getWaitingCount() > 0;
    }

    /** Returns whether this tier has memory to spare for a read that no fetch awaits yet. */
    public boolean allowsReadAhead() {
        return permit.getShare().computeUtilization() < 0.25;
    }
}
