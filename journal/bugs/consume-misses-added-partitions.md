# `consume` missed added partitions, and printed aborted records

**Found by** an independent tester (a model) who followed suspicions from a reading of the code.

**How it showed.** `--follow` printed 25 of 100 records after the topic grew.

**Cause.** The command assigned the partitions once, and kept Kafka's default isolation level.

**Fix.** It assigns added partitions within 5 s, from their start, and uses `read_committed` by default.

**Test.** `ConsumeCommandTest.followsAddedPartitions` and `omitsAbortedRecords` fail without the fix.

**Cost.** The command waits for a transaction that is open below the end offset.
