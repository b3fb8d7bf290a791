# The controller reported a replaced snapshot as missing

**Found by** a developer (a model).

**How it showed.** The controller logged an error, counted a bucket failure and wrote two further snapshots, although nothing was lost.

**Cause.** Newer snapshots had replaced and pruned one while `BucketMonitor` read it.

**Fix.** A failed check counts only if its snapshot is still one of the two that a restore would use.

**Test.** `StorageIssuesTest.reportsNoReplacedSnapshotAsMissing` failed before the fix.

**Cost.** None.
