# `flush` repeated a denied request

**Found by** an independent tester (a model).

**How it showed.** For a user with only Describe, `flush` failed at its timeout instead of at once.

**Cause.** `ClusterFlusher` retried every refusal.

**Fix.** An authorization error of any of its three requests ends the command.

**Test.** `AccessErrorReportingTest.flushFailsAtOnceWithoutItsPermission` failed before the fix.

**Cost.** None.
