# Feature levels and rolling upgrades

**Problem.** In 0.2.0 no format or message could change while the cluster ran. The handshake tested for an overlap and answered nothing, no writer read the
level, and an older controller would have dropped unknown fields from its snapshots. A broker that the cluster refused had already rewritten its
checkpoint in recovery, so the previous release could not start it. The code that should raise the level of an existing cluster ran only for a new one.

## Writers

| Option | Result |
|---|---|
| Keep ignoring unknown fields | An older controller applies a record without its new field, and its snapshot then loses that state silently. Rejected |
| Carry unknown fields along | Every record needs a map of them, and an older controller still decides without understanding them. Not built |
| A hand-written encoder for each level | Each of about 250 records could forget the check. Not built |
| **One encoder that takes the level, and `@RequiresFeature` on what is new** | It omits a new field that has its default and refuses any other use, so the same check answers a client with "run `tierlog upgrade finalize`". Unknown fields become errors |

The strict decoder found a bug in its first run: a new default method of `ControllerRequest` was being written as a field of every request, and ignored by every reader.

Messages use the connection's level and not the cluster's, because a broker does not know the cluster's before its first image, and Raft peers never need it.
Deltas are shared by all sessions, so they use the cluster's. The answer to the handshake costs one round trip for each new connection.
Below its highest level, the controller encodes each request once more to check it; that cost was not measured.

## Who may block the next level

| Option | Result |
|---|---|
| Ask every node at the finalization | A stopped node has no answer, and `upgrade status` could not show it |
| Trust what each node registered at its start | A controller cannot write to the log by itself, and one that was just rolled back would count as new |
| **Both** | Brokers register their release. The active controller records those of the voters and readers every 2 s, and again in the entry that finalizes |

A node that is stopped, rolled back and started around the finalization is still possible. It exits with a message, and runs again after its upgrade.

## A refused node

| Option | Result |
|---|---|
| Always wait for an active controller before recovery | Simple, but after a power loss every broker's recovery would start only after the election. Not built |
| Recover without writing | Replay writes segment files and checkpoints to bound its memory. Not built |
| **Ask first, and wait only if the directory is of an unsupported level** | The level of a directory is the version of a file that it already has: `metadata-position` or `identity` |

0.2.0 closes a connection of a later release without an answer, as a peer with other security settings does. So that case waits and does not exit.

## Freezing a level

Stored data sets prove that old data is read, but not that the previous release can read what this one writes. Byte samples of each format would be exact, but the
replication messages and the WAL are written inside their state machines, and a new format would have no sample until someone added one. `FrozenFormatsTest`
instead derives a description from the classes: the Smile schemas by reflection, and the binary encoders from their bytecode. It needs no list of encoders, and its price is that a
refactoring of one changes a line.

## A roll between two builds

The previous release was a separate build of the same sources, with the version 0.2.99 and the range 4 to 4. Level 5 has no content yet, so the two differ in the
negotiation and in the version of the Smile formats, and in no field. Three controllers, three brokers, one reader and the clients had six cores of a 32-core
machine that other tests oversubscribed, with a load average of 36 to 151.

`RollingUpgradeHistoryTest` rolled to the new build, back, and forward again, with four steps that killed nodes, and finalized. In 190 s of load, 171,252 records were acknowledged and 580
transactions committed, with no violation. Two transactional producers were fenced. Their timeout is 5 s and the longest stalls were 5 to 8 s, but that cause was not confirmed.

A second run followed `docs/upgrading.md` on a local cluster, with `tierlog produce` at about 200 records/s. A finalization before the last broker was refused, all 15,870 records arrived,
and the previous build could not start afterwards. The stop of all nodes from 0.2.0, and the rollback of a broker that a cluster of 0.2.0 had refused, worked with a build of commit 5d182ba3.

| Graceful step | Longest pause of one partition in the history test, ms | Highest produce-to-consume time in the second run, ms |
|---|---|---|
| None | Not measured | 61 |
| Controllers 1, 2, 3 | 985, 452, 356 | 63, 77, 60 |
| Brokers 1, 2, 3 | 503, 1,074, 1,754 | 145, 397, 676 |
| Reader | 237 | 1,546 |

**The target of 500 ms is not shown on real processes.** Each column is one run. The machine's load quadrupled during the second one, whose clients did not use the reader, so its last two figures
probably measure that load. In the simulator, commits pause for less than 500 ms in each broker's step, and a test checks that. A run on an idle machine is missing.
