# On a slow store, a burst was stored again and again, and never acknowledged

**Found by** an independent tester (a model) of the fixes to transactions and tail objects.

**How it showed.** Eight default `kcat` producers wrote 40 MB each while the store took 10 MB/s. After 125 s, 126 of 3,200 records were acknowledged and 9,162 stored. [An earlier fix](burst-refused-on-healthy-store.md) had made it worse.

**Cause.** A tail object that took over 5 s counted as a stall, which failed every waiting write although bytes moved. When it was stored, all retries were appended behind the backlog, faster than that drained.

**Fix.** Until an attempt fails, an object gets another 8 s per MB before it counts as a stall. When waits expire during a slow upload with at least 1 MiB of the shard waiting, the partition refuses writes until the bucket has its committed records.

**Test.** `RemoteWriteRefusalTest.acknowledgesALargeObjectThatTakesLongerThanAStall` and `refusesRetriesUntilAnExpiredBacklogIsStored` each failed without their half of the fix.

**Cost.** If the store hangs without an error, the writes in a large object fail later than after 5 s. The time on the write path was not measured; it gains one comparison.

That left duplicates at 10 MB/s and almost no progress at 2.5 MB/s, which have [their own fix](burst-on-slow-store-makes-no-progress.md).
