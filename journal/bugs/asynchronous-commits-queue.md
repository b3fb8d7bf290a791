# Asynchronous commits queued without limit, and expelled their consumer

**Found by** an independent tester (a model) of the fix that makes [commits wait for the bucket](offset-commit-less-durable.md).

**How it showed.** With `remote.ack.enable` and a healthy 30 ms store, a consumer committed asynchronously after each poll, at 100 records/s. Only 7 to 8 commits a second were answered. librdkafka's session timed out
after 68 s, and most commits of the Java client failed.

**Cause.** A connection ran one such request at a time, and each commit now held it for an upload. Heartbeats waited in the same queue.

**Fix.** Once a commit has taken effect and waits only for the bucket, the connection starts the following commits and heartbeats, up to 128 requests or 64 KiB. They take effect in order, share uploads, and are answered in order.

**Test.** `RemoteCommitTest.sharesUploadsBetweenTheAsynchronousCommitsOfOneConsumer` fails without the fix: 100 commits made 100 objects. In the tester's script no commit fails now, and the Java client's slowest took 0.6 s on a loaded machine.

**Cost.** Up to 64 KiB of requests on a connection, outside the request budget.

**What remains.** A connection answers at most 128 such commits per upload delay. Readers and large commits have [their own fix](forwarded-and-large-commits-queue.md).
The first version read the state of the connection on that thread, which failed such commits in `CoordinatorCapacityTest` and `HeapSharesTest`.
