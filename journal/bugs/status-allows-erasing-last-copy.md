# `status` allowed the erasure of the last copy

**Found by** an independent tester (a model).

**How it showed.** A replica had been replaced while it was down, and the other disks were lost. `status` allowed an empty directory for it, which lost 100 of 100 acknowledged records.

**Cause.** `HealthCheck.describeDiskAdvice` looked only at the partitions that are assigned to the broker.

**Fix.** No erasure is allowed while any partition is read-only or lacks a leader that answers, or while a broker reports a damaged object.

**Test.** `StatusAdviceTest.allowsNoEmptyBrokerDirectoryWhileAPartitionIsReadOnly` failed before the fix. `ClusterStatusTest` covers the damaged object.

**Cost.** The advice is withheld also for brokers that never had the affected partition.
