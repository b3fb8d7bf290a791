package io.tierlog.tiering.read;

import io.tierlog.common.Metrics;
import io.tierlog.tiering.limit.FairBudget;

/**
 * The one memory budget of a broker's cold reads, shared fairly among clients. A consumer's read holds its memory from
 * the start of an attempt until a fetch takes the result; a failed attempt releases it, so readers that retry at a damaged
 * object block no others. Thread-safe.
 *
 * @param localResults may use all result memory, and always has the half that remote reads cannot hold in a store outage
 * @param remoteResults waits for {@code downloads}; the two fit into the budget together, which excludes a deadlock
 * @param downloads GET responses until they are decoded
 */
record ColdReadMemory(FairBudget.Share localResults, FairBudget.Share remoteResults, FairBudget.Share downloads) {
    static ColdReadMemory create(ColdReadConfig config, Metrics metrics) {
        long resultBytes = config.resultMemoryBytes();
        long downloadBytes = config.downloadMemoryBytes();
        // The chunks that remote reads wait for must stay a small part of the cache.
        long remoteBytes = Math.min(resultBytes / 2, config.chunkCacheBytes() / 4);
        FairBudget budget = new FairBudget(resultBytes + downloadBytes);
        ColdReadMemory memory = new ColdReadMemory(
                budget.addShare(resultBytes, resultBytes / 2),
                budget.addShare(remoteBytes, remoteBytes / 2),
                budget.addShare(downloadBytes, downloadBytes / 4 * 3));
        metrics.registerGauge(
                "tiering_local_reads_waiting",
                "Reads of local segments that wait for memory.",
                memory.localResults::getWaitingCount);
        metrics.registerGauge(
                "tiering_remote_reads_waiting",
                "Remote reads that wait for memory.",
                memory.remoteResults::getWaitingCount);
        metrics.registerGauge(
                "tiering_downloads_waiting", "Downloads that wait for memory.", memory.downloads::getWaitingCount);
        return memory;
    }
}
