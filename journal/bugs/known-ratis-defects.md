# Known defects of Ratis 3.3.0

**Found by** a review of Ratis's later commits. None has been seen to lose data here.

**The newer release does not help.** Ratis 3.3.1 has none of the four fixes, and its `LeaderElection` still locks a wrapper of the server. Its
`ratis-metrics-default` could not be resolved either, so the version is unchanged. A later check found no release after 3.3.1.

| Defect | Treatment |
|---|---|
| RATIS-2644: a follower votes while it appends, and then acknowledges entries that its vote ignored | `GuardedServer` passes one incoming call at a time |
| RATIS-2902: a snapshot installation drops queued writes | The same: an append returns only after its sync. A former leader's own unsynced entries are not covered |
| RATIS-2906: index 0, and entries after a truncation, are acknowledged before their sync | `GuardedServer` waits for the synced index |
| RATIS-2645: a server continues after it has failed to store its term or vote | Not changed. Its directory is then an old copy, which the vote gate covers |
| Two threads write `raft-meta` | Not changed; the lock is inside Ratis. See [the analysis](../controller-disk-guards.md#a-race-in-ratiss-elections). An empty file now makes the controller rejoin |

**Tests.** `GuardedServerTest` checks the guards against a stand-in for the server. The races themselves were not reproduced, so no test shows the last two.

**Cost.** A vote waits for the sync of an append that is in progress.
