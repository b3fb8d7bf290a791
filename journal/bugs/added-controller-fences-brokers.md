# A newly added controller fenced all brokers

**Found by** an independent tester (a model) of the operator's tools. Earlier testers had suspected it from the code.

**How it showed.** After `controller add`, the active controller was killed. The new member won the election before any broker listed it, and fenced
them all. When the runbook's next step restarted one broker with the new setting, every partition stopped accepting writes.

**Cause.** An election considers only the logs, and a broker connects only to the controllers that it lists. A controller that is cut off from
the brokers, but not from its peers, kept the leadership in the same way.

**Fix.** `LeaderPlacement` compares the numbers of connected brokers and readers. In its first 3 s, a leader hands over to a follower that has more
in two consecutive samples, normally before it fences anybody. Later it does so only after 7 s without any client, so a single broker's fault moves no controller.

**Tests.** Both tests of `LeaderPlacementTest` failed without the check. The tester's script waits for the new member to stay the leader, which no longer
happens. A copy that continues once the member has been active holds: it handed over after 0.4 s, and every partition accepted writes at the end.

**A hanging predecessor.** A tester of this fix (a model) paused the former leader. The new one waited 1 s for it in each sample, and fenced the brokers
before it handed over. It now asks all voters at once, and takes the first higher count. `LeaderPlacementTest.hangingVoterDoesNotDelayTheTransfer` fails with that change reverted.

**Cost.** Such a failover takes about a second longer. A leader without clients asks its followers three times a second.

**Remaining.** An established leader that loses only some brokers keeps the leadership, and fences them. Readers count like brokers, so one
connected reader keeps a leader that no broker reaches.
