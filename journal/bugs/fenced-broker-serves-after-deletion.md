# A broker that was cut off served users and topics after their deletion was acknowledged

**Found by** the developers, as the remainder of two finds of independent testers (models): [deleted topics](deletion-acknowledged-before-brokers-apply-it.md) and [deleted users](isolated-broker-serves-deleted-user.md).

**How it showed.** For about 8 s after the cut, a deleted user could read, and a sole replica acknowledged writes into a deleted topic. Without authentication, one that reached no other broker did so without end.

**Cause.** The controller fences a broker after 1 s and then stopped waiting for it, while the broker needs about 8 s to tell its isolation from an election. It then refused only partitions whose ISR it did not reach.

**Fix.** The two times form a lease.
- `PropagationBarrier` delays the reply to a topic's deletion and to a change of users or ACLs until each fenced broker has been silent for 10 s, has a session again, or has stopped gracefully. A creation waits behind such a deletion.
  A closed connection does not end the wait, because a firewall or a proxy can close it too.
- A broker without a controller refuses writes and the reads at the end of all its partitions if another broker has a session, or if it reaches at most half of the brokers.

**Rejected.** A shorter lease. The broker's timeouts exceed an election, and shorter ones would close its clients' connections at every failover of a controller.

**Tests.** `StaleImageTest.refusesADeletedUserOnceTheDeletionIsAcknowledged` and the two `acknowledgesNoRecordInto…` tests of `StaleMetadataIssuesTest` failed before the fix.
Three tests needed brokers that commit without a controller, and now cut off a majority for that. The simulator's operator waits 10 s longer for these replies.

**Cost.** Within 10 s of a broker's failure, or of a controller's election while a broker is down, these requests take up to 10 s, and a client with a shorter timeout gets `REQUEST_TIMED_OUT`.
Without a quorum, a broker that reaches at most half of the brokers accepts no write, even with an intact ISR.

**Two finds of an independent tester (a model) of this fix.**
- The delayed replies filled the broker's window of 1,024 requests, so 976 of 2,000 ACLs failed, and its other requests waited. `RequestTable` now has a second window for them, and extends the timeout of those that wait in it.
  `StaleMetadataIssuesTest.completesManyDelayedChangesAndBlocksNoOtherRequest` failed before that.
- A broker that was paused as well as cut off served for 8 s after the reply, because it counts its timeouts in ticks. After a pause of 1.5 s, `PauseGuard` now waits 10 s instead of 2 s for its read barrier,
  in which the broker notices its isolation. The paused case of the test in `StaleImageTest` failed before that. Without a quorum, such a pause now costs 10 s more. Several shorter pauses can still add up.

**Superseded** by the [serving lease](../serving-lease.md), which also covers short pauses, a majority that is cut off, and a creation after an election.
