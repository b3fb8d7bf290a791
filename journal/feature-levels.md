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

