# Group coordinator

## Problem

Offsets need the durability of records and must be read without a stale answer. The log has no compaction, and the bucket must be
enough to rebuild the groups.

## Decisions

The alternatives below were rejected by argument, not built.

**One state, and responses wait.** A request changes memory at once and queues records. Every response, refusals and reads too, waits
until what was queued before it is committed; a read also waits for a confirmation of the leader epoch that started after it arrived.
Any failure discards the state and loads it again. The alternative, committed and uncommitted versions with rollback, avoids the
reload, but needs a second copy of every structure and cannot roll back an append whose outcome is unknown.

**One append in flight.** With several, the log can refuse one and accept the next, which leaves a hole in a sequence of dependent
records. With one, whatever arrives meanwhile becomes the next entry, which is also the batching.

**The high watermark is not enough to load.** After a timeout, the batch may lie above it and commit later, behind the coordinator's
back. A reload in the same epoch therefore first commits an empty entry. Doing that on every load would be simpler, but the leader
changes of a full stop would then write to partitions that had just been recorded as fully uploaded. For the same reason only a write
starts a checkpoint.

**A checkpoint is the current values, written again.** Records replace whole values, so it needs no marker, can be spread over many
entries between live commits, and is harmless when incomplete. Older records are deleted only once it is *uploaded*. Deleting at its
commit would hide the only copy in the bucket, and the loss of all disks would then lose the offsets of idle groups, however old.

**Classic members are stored one by one, and every state change is stored.** Storing only stable generations is cheaper, but a failover
during a rebalance would then return to an older generation, cost cooperative members their partitions, and fence a static member
that had just been replaced.

## What went wrong

- **Two owners of one partition (KIP-848).** The first reconciler freed a partition at once if the member's report lacked it when its
  revocation started, on the guess that the member had missed the assignment. The seeded test agreed, because its model client
  processed each response before its next request. The benchmark with 500 stock consumers did not: that client acknowledges one
  assignment after it has received the next, and then starts to use that one. Always waiting for another report is safe but can stall,
  since a client that did miss the assignment has nothing to report. 0.1.0 held the partition for 3 s in this case, so a longer rebalance
  callback, or a failed heartbeat during one, still overlapped two readers. No delay can tell the two clients apart. The coordinator
  now stores which assigned partitions the member has not reported yet, and starts a revocation only after that report. A client that
  missed the assignment receives it again, reports it, and then releases it, which costs one heartbeat and needs no timer. Partitions
  of a deleted topic need no report, and those of an unsubscribed topic cannot get one, so they are revoked directly.
- **Unused groups locked out live ones.** Offsets and members shared one limit, and an offset took 128 bytes in a `TreeMap`, so 15
  groups a day on 3,000 partitions filled every coordinator in a year. The 16 limits also added up to 2 GiB, more than the heap.
  Offsets now lie in arrays of 64 partitions (15 bytes each, calculated), with which 400 days of such groups fit on three default brokers.
  One array for each topic was rejected: a group on one high partition would pay for all lower ones. Evicting the oldest groups was
  rejected, because it loses committed positions.
- **A regular expression overflowed the stack.** RE2/J recurses once for each instruction that consumes no character, and the limit on
  the expanded length allowed 100,000. The compiled program is now limited to 2,500 instructions; the deepest such programs are tested on
  half of the default stack. Linear time was not enough either: instructions times 30,000 names is minutes, so matching runs on a worker.
- **A dead member outlived its session.** Every load gave each member a whole session, as Kafka does. In the
  [history check](history-check.md), with a failover every 20 to 40 s, two dead members kept their partitions for more than five
  minutes. A KIP-848 member's idle time is now stored after each 3 s without a heartbeat, and a load continues from it. A shorter
  session was rejected: a stock client waits 30 s for a frozen coordinator. So was a stored deadline, which would expire live
  members after an outage. Classic sessions still restart, since the coordinator does not know their heartbeat interval.
- Offset expiry restarted with each load, because a group without members took its creation time from the load.
- `COORDINATOR_LOAD_IN_PROGRESS` looked right for every request during a load. Clients do not expect it for Heartbeat and SyncGroup,
  which now get success and `REBALANCE_IN_PROGRESS`.

## Dead members in a row

The history check stalled a KIP-848 group for 93 and 128 s across three power losses. The first guess, that sessions restart with each coordinator, was wrong: they continue.
The code showed two other causes. A member's expiry gave its partitions to other dead members, so they waited for a second session. And a rebalance waited
45 s for a member that had declared a rebalance timeout of 20 s, because that timeout started only with a heartbeat.

| Option | Result |
|---|---|
| Count the time without a coordinator | Only a wall clock spans a full stop, and live members would expire. Not built |
| No new partitions for a member after 3 s without a heartbeat | The convergence test failed: its members send one about every 3 s, and each return starts another epoch |
| **No free partition in the target of a member after 9 s** | In the new test, the first dead member's partitions are read again within 57 s of its failure; before, they waited for the second expiry, at 75 or 89 s |
| The rebalance timeout as the session timeout | A frozen coordinator would fence a stable group. Not built |
| **The rebalance timeout only while the group rebalances**, as in a classic group | With 20 s, a successor has the partitions within 24 s instead of 45 s |

The second change does nothing for the default `max.poll.interval.ms` of 5 minutes. Such a group still waits one session plus the outages, which can exceed 90 s under that schedule.

## The record of a checkpoint

The request that supersedes the records before a checkpoint was sent once, since the next checkpoint would repeat it. Full disks prevent that checkpoint. A retry alone does not
survive a change of leader, so the checkpoint's last entry now names its start, and a load sends the request again unless a gap lies above that start.

## Measurements

The [published figures](../docs/consumer-groups.md#speed) come from idle CPUs. The first measurements were on an overloaded machine. There the
two runs with the lowest commit rates had all four rebalances above 5 s; the cause was not profiled. In the last three of those runs the
benchmark's own JVM used 446 s of processor time, and the three brokers together 263 s,
including the creation of 9,000 replicas.
