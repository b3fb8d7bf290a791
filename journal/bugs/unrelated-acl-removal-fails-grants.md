# An unrelated DeleteAcls failed queued grants, and a revoked grant took effect

**Found by** an independent tester (a model) of [the fix for delayed changes](delayed-change-on-open-connection.md).

**How it showed.**
- A regression: without any fault, a `DeleteAcls` of other bindings failed the grants that had queued on their connection for over 1 s. Of 500 librdkafka calls, 479 and 435 got `NOT_CONTROLLER`.
- A remainder: a timed-out grant took effect after its revocation if a `DeleteAcls` preceded it on its connection (2 of 2 runs).

**Cause.** `RecentChanges` had one entry for all removals of ACLs. It superseded every delayed addition, and a delayed removal overwrote it, so that the next addition of that connection passed.

**Fix.** Every filter of a `DeleteAcls` reaches the controller, also without a match. The controller keeps the last 10,000 with their time and connection, and refuses only a delayed addition that one of them matches.
An evicted filter, and a removal from a broker of an earlier build, count as matching everything. So does a name above 512 characters in a filter, which bounds the memory.

**Tests.** `SupersededGrantTest` runs both cases on real processes, and failed before the fix. Two tests of `SupersededRequestTest` were expected failures; three new ones cover patterns, eviction and invalid additions.

**Cost.** One more optional field in the request to the controller; no stored format changes. Each filter without a match is an entry of the metadata log, where before only the first of a request was.
The filters take at most about 32 MB of the active controller's heap, and about 3 MB with short names (estimates).
