# On a slow store, a burst was still duplicated, and made almost no progress

**Found by** an independent tester (a model) of the fixes to transactions and tail objects, after [the first fix](burst-on-slow-store-never-ends.md).

**How it showed.** Eight default `kcat` producers write 3,200 records of 100 kB to one partition. One run of each version, unless stated, on a loaded machine:

| Version | 10 MB/s | 2.5 MB/s |
|---|---|---|
| Before | 3,299 stored, in 49 s | 263 acknowledged and 4,786 stored after 153 s |
| Sizes and hedges by the rate | 5,126 stored, in 63 s | 729 acknowledged after 121 s |
| Also the age of the waits | 3,200 stored, in 31 to 37 s, in four runs | All acknowledged and 3,595 stored, in 197 s |

The final version stored 3,200 in 36 s in two more runs at 10 MB/s. In a third, which shared its three CPUs with another loaded cluster, the leader changed twice, and the retries made it 4,869; the cause of those changes was not examined.

**Causes.**
- A tail object was hedged below 20 MB/s, and an attempt cannot be cancelled. So each shared a slow store with its own copies, and below 500 kB/s with ever more of them.
- A backlog that has left the tail cache is left to the segment uploads. The tail uploader is then idle, so neither the limit of waiting bytes nor the refusal after an expired backlog applied, and every retry was appended.

**Fix.** `UploadRate` limits an object to 8 s at the previous one's rate, but not below 512 KiB, and delays a hedge to twice the expected duration. Both refusals also apply once a partition's oldest committed write has waited for 8 s.
Waiting writes that do not fit into one object now follow at once, instead of with the next periodic write.
The first version raised the limit after an object that was too small to delay the hedges, and its system test failed in one of three runs. Now the same objects decide both, and the expected duration also delays a stall.

**Rejected, not built.** Refusing by the rate of the first object: its duration may be latency, so a healthy store would get refusals, which reorder records. Answering after the request's timeout: most clients have given up by then.

**Tests.** `SlowStoreIssuesTest.acknowledgesABurstThatTheStoreTakesWithinTheRequestTimeout` was an expected failure. In `InterruptedWriteTest`, `refusesRetriesUntilTheSegmentUploadsHaveStoredAnExpiredBacklog` and `acknowledgesWritesThatExceedOneTailObjectWithoutAPause` each failed without their part.

**Cost.** A burst above 512 KiB after a quiet period takes one more PUT, and more on a store with a high latency. If an object that is much larger than its predecessor hangs, its hedge can come after 16 s instead of 1 to 4 s. Throughput on a healthy store was not measured.

**What remains.** A write that waits for longer than its request timeout fails although it is stored, so a producer that is not idempotent stores it twice. A broker appends up to 16 MiB of each connection before it knows the rate,
and segment uploads take most of a slow store's rate from the tail objects; the duplicates at 2.5 MB/s began with a segment upload. Giving tail objects priority is the next thing to try.
`SlowStoreIssuesTest.storesOnlyTheAcknowledgedRecordsOfABurstThatExceedsTheRequestTimeout` is expected to fail.
