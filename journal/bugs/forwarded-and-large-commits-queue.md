# Asynchronous commits through a reader, and large ones, still took one upload each

**Found by** the model that fixed [the same queue on brokers](asynchronous-commits-queue.md), from the code.

**How it showed.** With `remote.ack.enable`, each asynchronous commit through a reader, or with 1,100 partitions, made its own tail object. Heartbeats waited behind the commits.

**Cause.** A connection starts its next commit when the coordinator reports that the previous one has taken effect. That report reached neither a reader nor the connection of a request on the background thread. The 64 KiB for concurrent
commits also held only three with 1,100 partitions.

**Fix.** Every request carries the listener for that report, and a broker sends it to a reader in a frame of its own. Commits beyond the 64 KiB start while the request budget has capacity, and are charged to it at four times their size.

**Test.** `RemoteCommitTest.sharesUploadsBetweenTheAsynchronousCommitsOfOneConsumer` fails without the fix, in both new cases.

**Cost.** One more frame for each forwarded commit. Large commits that wait for the bucket share the request budget with producers.

**What remains.** A connection answers at most 128 commits per upload delay, and fewer large ones when that budget is full.
