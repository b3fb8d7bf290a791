# A delayed batch joined the next transaction

**Found by** an independent tester (a model) of the core. librdkafka's packets were lost for 7 s, it aborted, and the kernel retransmitted the closed connection's bytes
during the next transaction. A record of the aborted one became visible.

**Cause.** The fix for delayed transaction requests ordered those to the coordinator by connection, but not Produce. The delayed batch had the current epoch and the next sequence.

**Fix.** Within a transaction without KIP-890, a partition refuses a batch from a connection that is older than that of the producer's last batch.

**Test.** `DelayedRequestTest.keepsADelayedBatchOutOfTheNextTransaction`. **Cost.** One comparison for each transactional batch.

**Remains.** Delayed batches that arrive before the next transaction's first batch are stored. That batch then fails, and so does its transaction, unless it has the same records as the first delayed one.
