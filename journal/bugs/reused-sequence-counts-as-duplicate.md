# Other records with a reused sequence were acknowledged and not stored

**Found by** an independent tester (a model) of remote acknowledgement.

**How it showed.** In a store outage of 18 s, a KafkaJS send failed after its batch was appended. The next send was acknowledged and never stored.

**Cause.** KafkaJS gives the sequences of a failed send to the next one, and the leader identified a retry by its first sequence and record count.

**Fix.** `RetryCheck` compares a supposed retry with the original in the log: by bytes in the tail cache, and otherwise by keys, values and headers after a read from the disk or the store. Other records get
`OUT_OF_ORDER_SEQUENCE_NUMBER`, as another record count always did.

Rejected: comparing the batch checksum or the stored timestamp, because KafkaJS sets new timestamps in each attempt; a stored hash of the records, because every replica would have to decompress every batch; and appending
the other records, because a delayed copy of the first batch would then be stored twice.

The first version refused a true retry in simulator seed 61: compaction had extended a later batch back to the original's base offset. A stored batch now counts as the original only if its end offset matches too.

**Tests.** `SimulatedIdempotenceScenariosTest.acknowledgesNoOtherRecordsAsADuplicate` fails without the fix. `BatchComparisonTest` covers the codecs.

**Cost.** None for a first attempt. A retry whose original is only in the store needs the store. A KafkaJS producer that has reused a sequence gets errors for that partition until it is replaced.

**What remains.** If a deletion or a compaction has removed the original's records, only its highest timestamp is left to compare. Other records then still pass if they have the same one, or if the topic has `LogAppendTime`.
No stored byte then differs from the case of a true retry. Refusing both would make librdkafka raise its epoch and store the deleted records again, and would fail every other client's retry.
