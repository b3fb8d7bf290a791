# `status` allowed the erasure of two of three controllers

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With two controllers killed, `status` allowed an empty directory for both. Following it left no quorum.

**Cause.** `HealthCheck.checkController` gave that advice without a condition.

**Fix.** It requires a reachable active controller, and a majority of the listed controllers in the quorum.

**Test.** `StatusAdviceTest.allowsNoEmptyControllerDirectoryWithoutAQuorum` failed before the fix.

**Cost.** None.
