# The replicas evicted the last copies of an object that `verify` had reported

**Found by** an independent tester (a model) of the operator's tools, with four brokers: 0 of 100 records were left after the local retention.

**Cause.** Damage reached the metadata only from a broker with a replica of the partition, and `verify` spreads its steps over all brokers.

**Fix.** The verifying broker records it. The replicas then keep their copies, and the leader repairs the object or withdraws the record.

**Test.** `VerifyRepairTest`. **Cost.** One metadata record per damaged object.

**Remains.** What a reader finds is shown by `status`, but is recorded only by `verify` or the scrubber.
