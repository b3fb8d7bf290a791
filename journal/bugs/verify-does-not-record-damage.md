# The replicas evicted the last copies of an object that `verify` had reported

**Found by** an independent tester (a model) of the operator's tools, with four brokers: 0 of 100 records were left after the local retention.

**Cause.** Damage reached the metadata only from a broker with a replica of the partition, and `verify` spreads its steps over all brokers.

**Fix.** The verifying broker records it. The replicas then keep their copies, and the leader repairs the object or withdraws the record.

**Test.** `VerifyRepairTest`. **Cost.** One metadata record per damaged object.

**Readers** had the same omission. `DamageReporter` now records one offset of each object that a reader finds damaged, and the leader checks the whole object. `ReaderDamageTest` covers that; as an expected failure, it had shown that nothing was recorded.
