# A leader whose disk failed every read kept its partitions

**Found by** an independent tester (a model) of replication: no uncached record was served in 60 s, while the broker repaired one segment 99 times.

**Cause.** A repair counted as done without a read.

**Fix.** A repair reads the first block of the new file, and an I/O error of that read stops the broker, as a failed write does. Counting repeated damage instead would
stop every broker if some content ever failed its check on all replicas. A resignation would be undone by the election of the preferred leader.

**Test.** `FailingLeaderDiskScenariosTest`. **Cost.** One read per repair.
