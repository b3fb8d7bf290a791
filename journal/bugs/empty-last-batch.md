# An empty last batch broke kafka-python and KafkaJS

**Found by.** Two independent testers (models), of the clients and of the remote tier.

**Symptom.** After compaction had removed the last record of a partition, or when a partition ended in a gap, kafka-python raised `IndexError`, and an idle KafkaJS consumer sent thousands of fetches in 10 s.

**Cause.** A fetch there returned at once, with only a batch without records. The Java client and librdkafka need it to reach the end offset. kafka-python 2.0.2 indexes its last record, and KafkaJS does not advance.

**Fix.** `PartitionFetcher` does not count such batches as available bytes: they go with the response that other records or the timeout cause. Fetch version 4 gets none. A cold read also drops empty batches that precede records. Keeping the last record of a partition was rejected: it helps neither in a gap nor for existing objects, and a deleted key would stay in the bucket.

**Tests.** Three tests of `ReadSessionTest` for an empty batch failed before the fix. A fourth covers the new option for version 4.

**Cost.** Other clients reach such an end offset up to `fetch.max.wait.ms` later.

**Remaining.** The position of KafkaJS, and of a client of Fetch version 4 that starts behind the last record, stays below the end offset until the next write.
