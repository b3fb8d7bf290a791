# `LargeBacklogTest` waited for an upload that could not start

**Found by** a run of all tests: one of four timed out in the set-up of its last round, waiting for a multipart upload.

**Cause**, from the logs and the code; it was not reproduced. The test waited while the store refused every PUT. A new leader receives partitions with thousands of small segments together with the large one.
If those take all upload slots first, none is released, and the large segment never begins. The broker is right to wait.

**Fix.** The test first lets uploads run, as it did directly afterwards, and then waits. Its workload, limits and assertions are unchanged.

A first version waited after each failover instead. A reviewer (a model) showed from the logs that the return to the preferred leader, 10 s later, starts the same race, and proposed this order.
