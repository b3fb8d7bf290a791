# An independent history check

## Problem

The simulator and the scenario tests share their authors' assumptions, and the simulator replaces the sockets, the disks, Ratis and
the clients. A wrong assumption about any of them passes both. This check was written from the product's goals and its manual,
without reading the product's source. Its checker imports no class of the product, and its recorder only the client of the operator API.

## Workload

One process runs about 25 stock Java clients on one monotonic clock, against 17 partitions of four topics: 256 KiB segments that
are evicted after 1 s, 4 MiB segments that stay local for 60 s, 20 s retention, and one that DeleteRecords trims and the brokers recompress.

| Clients | Purpose |
|---|---|
| 5 idempotent producers, one per codec; 1 that takes a new producer id every 15 s | They retry forever, so a duplicate or a reordering is the server's |
| 1 `acks=all` and 1 `acks=1` producer without retries | Every broker error reaches the history; uncommitted records exist that must be truncated |
| 3 live consumers, 3 that replay random ranges, 3 that seek to just after the newest acknowledgement | Two of each three have a rack, and so read from followers. All have `auto.offset.reset=none` and `check.crcs` |
| 2 groups (classic and KIP-848), each with a member that keeps rejoining | Each commit carries a unique id as its metadata |
| 1 live `read_committed` consumer | Since [reads above the stored end](reads-above-the-stored-end.md), only it shows which unacknowledged records must survive every disk |
| Admin clients | All six kinds of ListOffsets, the latest offset for `read_committed` too, DeleteRecords, committed offsets, ISRs |
| On a secured cluster, 3 clients of a user who has only Describe | They write, read and delete, also at brokers that have just restarted or lost their disk |
| 1 writer and 3 scanners of a compacted topic; 3 transactional producers and 4 `read_committed` consumers | They have their own topics, and read from leaders, followers and readers |
| 1 operator client | Holds, purges, deletes and undeletes one new topic after another, and reads the audit log at the end |
| 1 final consumer | Reads everything after the faults |

Each record has a unique id as its key. Timestamps are out of order, and 1% are a year old. Some values are null, and a few large.

## Promises and their checks

`docs/guarantees.md` states the promises. The *committed end* at a
time is the highest offset that any `acks=all` response, read or ListOffsets answer had shown to be committed by then.

| Promise | Check | Violation |
|---|---|---|
| An acknowledged record is never lost | The final read returns every offset from the earliest to the committed end | `LOST_RECORD` |
| The same for a success without an offset (a late retry) | A reader finds the record below the next latest offset | `LOST_RECORD` |
| It stays at its offset, once | No record is seen at two offsets, or at another than the acknowledged one (`acks=1` too) | `MOVED_RECORD` |
| Order | An idempotent producer's records are in send order; no record lies below the committed end of its send time | `REORDERED_RECORD` |
| One record per offset, from any leader and tier | All acknowledgements and reads of an offset name one record and one leader epoch; epochs never decrease | `CONFLICTING_RECORDS`, `WRONG_LEADER_EPOCH` |
| No read past the high watermark | A read raises the committed end, so the record must survive, and every later latest offset must lie above it | `LOST_RECORD`, `LATEST_OFFSET_TOO_LOW` |
| Offsets never decrease | Latest is at least the committed end at the query's start, and names only records already sent. Earliest is at least every earlier answer and acknowledged deletion | `LATEST_OFFSET_TOO_LOW`, `UNWRITTEN_OFFSET`, `EARLIEST_OFFSET_TOO_LOW` |
| One remote chain | Latest-tiered never decreases, and counts as committed | `TIERED_OFFSET_TOO_LOW` |
| Publish, then delete | Earliest-local never exceeds the next latest-tiered + 1, unless those records are deleted | `EVICTION_BEFORE_UPLOAD` |
| Only retention and DeleteRecords remove records | Each record below an earliest offset was sent at least `retention.ms` before, with no tolerance, or is covered by a started DeleteRecords | `UNJUSTIFIED_DELETION` |
| Nothing wrong is served | Each record read was sent before, to that partition, with the same key, value, headers and timestamp. Each poll continues at the consumer's position | `UNSENT_RECORD`, `CHANGED_RECORD`, `SKIPPED_OFFSET` |
| Out of range needs proof | The offset is below the next earliest offset, and its deletion was already justified | `UNJUSTIFIED_OUT_OF_RANGE` |
| Timestamp searches agree in both tiers | No record that was visible during the whole call is a better answer | `WRONG_TIMESTAMP_OFFSET` |
| Faults refuse or delay | Every error is retriable and reports no corruption. A commit may also fail because of a rebalance | `NON_RETRIABLE_ERROR` |
| Acknowledged commits are kept | A fetch returns a commit that was sent, and that no acknowledged or already fetched commit had overwritten | `LOST_COMMIT`, `UNSENT_COMMIT` |
| A partition has one committing member | No commit is acknowledged that started after another member received the partition, if that member has an acknowledged commit of it | `COMMIT_BY_REPLACED_MEMBER` |
| A surviving copy is never given up | Each record inside a reported gap is neither in the bucket nor on a disk that was read after the loss | `SURVIVING_COPY_GIVEN_UP` |
| The recovery point | No gap has a record that was acknowledged with `remote.ack.enable` or, on a healthy store, 2 s before the loss. Tail objects continue the segments | `EARLY_ACKNOWLEDGEMENT`, `RECOVERY_POINT_MISSED`, `HOLE_IN_TAIL` |
| A crash skips only the margin, and loses only what `read_uncommitted` has returned | [The rules for skips](../docs/history-check.md#skips). No gap has a record that `read_committed` has returned or listed, or a visible one beyond the margin | `SKIPPED_OFFSET`, `LOST_RECORD`, `EARLY_ACKNOWLEDGEMENT` |
| Compaction keeps each key's latest state | A complete scan has each acknowledged write that no other has followed, and no value without its tombstone | `LOST_RECORD`, `LOST_TOMBSTONE` |
| Transactions are atomic | No record is read before its commit was requested. A transaction that is acknowledged, or seen anywhere, is whole for every consumer, with its group's offset | `NON_ATOMIC_TRANSACTION` |
| Holds, purges and undeletes | No removal of held records is accepted. An undelete returns the records above the purge, and the audit log has each acknowledged hold and purge | `UNJUSTIFIED_DELETION`, `LOST_RECORD`, `LOST_AUDIT_EVENT` |
| Acknowledged changes of users, ACLs, quotas and group offsets are kept | Each has a new name, and exists at the end exactly if it was not deleted | `LOST_ENTITY_CHANGE` |
| `LogAppendTime` never decreases | A final read compares each time with its predecessor and with its acknowledgement | `WRONG_APPEND_TIME` |
| Permissions hold during faults | No call without permission succeeds; no user with permission is refused | `UNAUTHORIZED_ACCESS`, `NON_RETRIABLE_ERROR` |
| A fault costs only time | No producer, live consumer, group or kind of query is without success on a partition for 90 s; live consumers and groups reach the end | `NO_PROGRESS` |

`HistoryCheckerTest` and `ReadAheadCheckTest` have a history for each kind of violation, and for each uncertain outcome that must be accepted.

Not visible in a history: bounded memory, latency, orphaned objects, retention by size, and a recovery beside
isolated replicas. Errors that a stock client retries by itself show only as a stall. Fetched commits are checked one way only
after a timeout: such a request may be applied at any later time, so its reappearance is accepted.

These have tests of their own, but no history combines them with faults: clients other than Java's, the second client listener, the rotation of certificates and
secrets, and `controller override-vote-gate`. The loss of several disks, changes of membership and `partition export` are in the local histories only; wrong clocks and
full disks only in the runs on separate machines.

## Gaps and restores

The checks index arrays by offset, and a gap is at least 2^24 offsets. `GapIndex` therefore cuts the part of each gap that no client
has seen out of every event, before any check runs; the alternative, sparse logs, would have touched every check. Only the gap's own
offsets are exempt from the final read. A commit may be lost only across a disk loss for which the cluster reported a gap in the offsets
topic, and the earliest offset may fall only at a `restore`. The tests, not the recorder, read the disks: they open a copy with the
product's storage module, because a search for raw bytes would also find deleted records in reused files.

A false alarm: `UNJUSTIFIED_OUT_OF_RANGE`, 33 times, for a consumer inside a gap that DeleteRecords had passed. Its position and the
earliest offset were both mapped to the gap's end. The position is now mapped to the offset before it. Two more came from a ListOffsets call
that started before a `restore` and was answered after it.

Another: one recovery reported two gaps, around an object that it had kept. The check had expected one gap per loss and a bucket without holes; it
now compares each offset with the objects' own ranges.

With every kind of fault, seed 2 and one round (231 s) had no violation. Seed 3 with two rounds had 12 `NO_PROGRESS`, of up to 106 s in the examples, on the
KIP-848 group. A restore, a rollback of all disks and an erasure of three had followed each other within 90 s, and a member that had not left
expired 45 s after the second recovery. The likely cause is that a gap in the offsets topic loses the stored idle time, so that each such recovery
restarts the session. That is not confirmed and not fixed, and the limit of the check is unchanged.

`DisasterHistoryTest` found that a gap skipped 1,245 records whose only copy was a complete object that had not been committed.

## Options

- **A general linearizability search** is exponential in the concurrency, and a run has millions of calls. A log needs none: offsets
  give the order, so each promise is a comparison with a monotonic bound, and the check takes two passes over the file.
- **Checking inside the clients**, as the load generator does, cannot judge a read that arrives before its send's outcome, and leaves
  nothing to examine afterwards.
- **The file** keeps one id per record read and one checksum per poll and partition, instead of values: 60 bytes per record sent,
  although each is read about eight times.

## Findings

| Finding | Cause | Outcome |
|---|---|---|
| `UNJUSTIFIED_DELETION`, 29 answers in the first run (75 s): records expired up to about 0.3 s before their 20 s | A segment's commit time was the cluster time of the last tick. That is up to 500 ms old, or as old as a pause of the controller, and the next tick counted the difference as age | The commit reads the controller's clock. A tolerance in the checker would have hidden the unbounded case |
| Brokers closed connections on which a Fetch response could not be encoded (seen in their logs; clients only retried) | An error response kept the codec's default records object | Fixed in the server |
| `status` reported a corrupt object on an intact bucket | One response was corrupted in transit, and its reader left before the retry | An object is listed only after a second failed read |
| After a power loss on all nodes, a controller had a snapshot of 0 bytes and discarded its log (seen in its log; the other two kept the quorum) | Ratis does not sync a snapshot that it receives. No kill can show that, and the simulator replaces Ratis | It is synced first: [controller-disk-guards.md](controller-disk-guards.md) |
| `NO_PROGRESS`, 10 minutes into a run on separate machines: two idempotent producers were stuck for good on one partition each | After a leader was cut off, a retry was older than the five batches that a broker remembers | It gets `DUPLICATE_SEQUENCE_NUMBER`: [producer-state.md](producer-state.md) |
| `NO_PROGRESS` in the 30-minute run: partitions of the KIP-848 group were unread for up to 344 s | Two members had closed while no coordinator was reachable. Each failover, one every 20 to 40 s, restarted their 45 s sessions | The idle time is stored: [group-coordinator.md](group-coordinator.md) |
| With one certificate per node, `--node-config` reached only that node | It trusted only the node's own certificate, and the tests shared one | It trusts `tls.ca.file` |

A false alarm: the first run of `COMMIT_BY_REPLACED_MEMBER` reported 3,040 commits. A KIP-848 consumer's `assignment()` lists a
revoked partition until the next poll, so the recorder resumed it and kept committing it. The coordinator accepts any partition
from a member with the current epoch. The recorder now follows the rebalance listener; the check is unchanged.

A wrong guess: the embedded store cannot serve other machines through the fault proxy. It has no authentication and answers 403 to
a host name other than loopback, so runs on separate machines use MinIO with credentials.

## Runs on separate machines

Nine VMs with AMD EPYC cores: three controllers (2 cores each), four brokers in four racks (4), MinIO behind the fault proxy (4) and
the recorder (8), at 5,000 records/s. A random fault started about 7 s after the last one had ended, and lasted 1 to 14 s. A power
loss dropped every unsynced write. After an outage the store kept failing about a quarter of its requests, corrupted responses
included. A disk was erased or rolled back only while all ISRs and the quorum were complete.

| | Plaintext, `95bade6` | TLS, SCRAM and ACLs, `a21d7a3` |
|---|---|---|
| Load | 1,839 s | 375 s |
| Power losses: all seven nodes, one node | 17, 19 | 8, 0 |
| Network partitions: two-way, one-way | 25, 16 | 0, 2 |
| Pauses; store outages | 12; 10 | 6; 4 |
| Erased disks: brokers, controllers | 9, 4 | 0, 0 |
| Rolled-back disks: brokers, controllers | 5, 3 | 2, 1 |
| Leader epoch changes in the logs | 852 | 203 |
| Records acknowledged with `acks=all` | 8,202,366 | 1,672,776 |
| Records read; from the store | 93.9 million; 36.6 million | 16.0 million; 4.2 million |
| Acknowledged commits | 247,252 | 40,131 |
| `acks=1` records that were acknowledged and then truncated, as the guarantees allow | 22,285 | 9 |
| Refused calls without permission | | 5,745 |
| Longest stall: groups, every other client | 344 s, 30 s | 64 s, 27 s |
| Violations | 34, all `NO_PROGRESS` | 0 |

After the first run, `verify` found no damage in 5,255 segments and no unknown object. Both runs precede the fix of the sessions.

The fault script twice skipped erasures without a failure: first its test for complete ISRs matched the text `0 under-replicated`, and
then it discarded a success that followed a retry. Count the faults from the nodes' logs, not from the schedule.

## Runs on the release

The same machines and fault list, with TLS, SCRAM and ACLs. The nodes were installed from the release archive by the steps of
[installation.md](../docs/installation.md) and [security.md](../docs/security.md), without systemd.

| | `1361919` | `4c65a6f` |
|---|---|---|
| Load; faults | 1,923 s; 1,880 s | 1,957 s; 1,859 s |
| Power losses: all seven nodes, one node | 10, 21 | 8, 18 |
| Network partitions: two-way, one-way | 24, 17 | 27, 22 |
| Pauses; store outages; slow periods of the store | 11; 8; 9 | 10; 10; 4 |
| Erased disks: brokers, controllers | 15, 10 | 13, 2 |
| Rolled-back disks: brokers, controllers | 4, 4 | 3, 7 |
| Disk faults that were drawn but skipped, because complete ISRs were not confirmed in time | 4 | 3 |
| Leader epoch changes in the logs | 738 | 718 |
| Records acknowledged with `acks=all` | 8,605,818 | 8,749,024 |
| Records read; from the store | 97.3 million; 33.7 million | 99.8 million; 33.6 million |
| Acknowledged commits | 249,140 | 274,623 |
| `acks=1` records that were acknowledged and then truncated | 11,653 | 16,489 |
| Refused calls without permission | 38,777 | 41,840 |
| Longest stall: groups, every other client | 84 s, 22 s | 59 s, 22 s |
| Segments that `verify` read; damaged ones; unknown objects | 5,493; 0; 0 | 5,578; 0; 0 |
| Violations | 0 | 0 |

In the first run, every commit stall over 40 s was in the KIP-848 group. In the longest, two members in a row closed while no coordinator was
reachable, so neither could leave, and each kept its partitions for its 45 s session. A third could have exceeded the 90 s limit.

The second run's three skipped rollbacks came in its first four minutes: on a busy broker, `status` did not finish within the fault script's 6 s.
That timeout became 16 s after eleven minutes, and no later fault was skipped.

After a power loss, Ratis sometimes warns that a snapshot has no MD5 file. That is harmless: it then computes the digest while it
sends the snapshot, which also has a checksum of its own. No node logged an error in either run. One warning in the second showed a
[race in Ratis](controller-disk-guards.md#a-race-in-ratiss-elections).

## Runs with transactions, compaction and readers

A second person, who had written none of the product, compared the check with the promises that were added after 0.1.0.

| Missing | Now |
|---|---|
| Only the local tests ran transactions, compaction and holds, so these had never met a power loss | They are events of the history file, and `record` runs them |
| Their clients had no progress check, and none used a reader | They have both, and one partition of each transaction is compacted |
| Any lost tail excused a partial transaction | Not with `remote.ack.enable` |
| No history lost the controllers and all brokers together | `LostSiteHistoryTest` |
| The audit log, `compression.type`, corrupted responses for tail objects, `verify` at the end | Added |

Eleven VMs with AMD EPYC cores: three controllers, four brokers (2 cores, 2 shards and 2 GiB each), two readers (1), MinIO behind the fault proxy and the
recorder (3), at 3,000 records/s, with TLS, SCRAM and ACLs. Two topics had `remote.ack.enable`, and on a third it was switched on and off. A fault started about
8 s after the last one. A slow broker had 120 ms of network delay or 60 IOPS for 12 s. The store had 30 ms of latency, and after most outages kept failing
12% of its requests and damaging 6% of its objects' responses.

| | `6d5ee56c` | `1e743ad0` |
|---|---|---|
| Cores of a controller; of the store | 1; 3 | 2; 3 |
| Load | 2,008 s | 1,959 s |
| Power losses: all nine nodes, all brokers, one node | 8, 5, 18 | 8, 5, 18 |
| Network partitions: two-way, one-way | 16, 13 | 16, 13 |
| Pauses; slow brokers; demotions | 13; 11; 9 | 13; 11; 10 |
| Store outages; slow periods | 7; 7 | 9; 5 |
| Erased disks: brokers, controllers | 3, 3 | 4, 9 |
| Rolled-back disks: brokers, controllers | 1, 1 | 1, 0 |
| Disk faults that were skipped, because complete ISRs were not confirmed | 4 | 3 |
| Attempts of `broker drain`, `partition rebalance` and `flush` | 7 | 7 |
| Leader epoch changes in the logs | 830 | 886 |
| Records acknowledged with `acks=all` | 5,334,590 | 5,249,110 |
| Records read; from the store | 85.9 million; 36.3 million | 87.4 million; 37.0 million |
| Acknowledged commits | 249,088 | 231,184 |
| Transactions: committed, aborted | 3,290, 1,767 | 2,747, 1,480 |
| Complete scans of the compacted topic; undeletes | 1,951; 138 | 2,288; 152 |
| Longest stall: groups, scans, every other client | 132 s, 110 s, 51 s | 128 s, 43 s, 34 s |
| Segments that `verify` read; damaged ones; unknown objects | 10,175; 0; 0 | 10,447; 0; 0 |
| Violations | 24, all `NO_PROGRESS` | 10, all `NO_PROGRESS` |

| Finding of the first run | Cause | Outcome |
|---|---|---|
| A controller logged four times that an intact snapshot was damaged | It judged by one response. Reading the code for the same kind showed that `partition recover`, `restore` and `verify` judged by their last attempt: after three throttled reads and one corrupted one, a recovery put an intact object's records into its gap (3 of 20 seeds of the new scenario) | Damage needs six equal failures, as for tail objects; otherwise the read fails without a verdict |
| `NO_PROGRESS`: a scan of the compacted topic took 109 s | Compaction had made no progress for 13 minutes, so each scan read hundreds of objects. With `segment.ms=500` a pass outlasted its leader, and the next leader started again with more | A pass takes at most 64 small segments. A large partition's pass still restarts with its leader |
| 22 `NO_PROGRESS` of 97 to 131 s in the KIP-848 group, in two episodes | Members had closed while no coordinator ran. Once two in a row kept partitions for their 45 s sessions; once a session followed an outage of about 50 s | As designed: a session does not run during an outage. The limit is unchanged |
| `NO_PROGRESS`: the final `read_committed` consumer ended 2 records before the end | The recorder allowed it 2 minutes in all, for thousands of small objects | The 2 minutes now apply to a stall, as for the other final consumer |
| Four times an entry timed out within 10 s of a controller's activation, which prolonged an outage by about 8 s | Probably the single core: in a local restart on one core, compiler threads took half of the first 6 s, but no entry timed out | Not confirmed; it did not recur with two cores |

The second run had the same fault lists and seeds, and the changes above. Its ten violations are one episode on five partitions of the KIP-848 group, of 93 and 128 s.
It spans three power losses on all nodes and the expiry of two members that had not left, and ended with the second expiry. So the check does not pass its
90 s limit under this schedule. To tell such a stall from a defect, the history would need the times at which members close.

Two false errors remain in the logs. The bucket check at a node's start reports a single corrupted response. And a controller once reported a snapshot as missing,
probably because newer ones had replaced it during a slow read; it then writes another.

Sixteen local histories, each with two random disasters and two other faults, had no violation. Seed 61 exceeded the 4 minutes that it was given, and has no result:
`RESTORE_AFTER_REASSIGNMENT` refuses every PUT and awaits a write, which takes 2 minutes once an earlier fault has set `remote.ack.enable`. Admitting only tail objects did not
help (a stall of 124 s), probably because a new stream is written only once a snapshot has it. The fault now turns the setting off, and on again with a flush.

## Runs with administration, wrong clocks and full disks

The workload gained a group through readers, a throttled consumer, the transaction protocol before KIP-890, `LogAppendTime`, and changes of users, ACLs, quotas
and group offsets. The machines were those of `1e743ad0`. Two faults were new: a node's clock stepped by 2 to 9 minutes, and a broker's volume filled for 8 s.

A first run, on the product code of `221aa364`, had nine power losses on all brokers in eight minutes. It had 36 violations, all `NO_PROGRESS`: the known stall of the KIP-848
group (139 s), and scans of the compacted topic (99 s). Compaction removed nothing for 400 s, because a pass over 64 segments makes 256 sequential GETs and
still outlasted every leader. A leader's first pass now takes 8 segments. The GETs are still sequential.

| | `b2a9327a` |
|---|---|
| Load; faults | 2,204 s; about 1,990 s |
| Power losses: all nine nodes, all brokers, one node | 9, 6, 18 |
| Network partitions: two-way, one-way | 26, 13 |
| Pauses; slow brokers; demotions | 13; 11; 11 |
| Store outages; slow periods | 9; 5 |
| Erased disks: brokers, controllers | 8, 1 |
| Rolled-back disks: brokers, controllers | 2, 2 |
| Disk faults that were skipped, because complete ISRs were not confirmed | 4 |
| Clock steps; full volumes | 5; 7, of which one made a broker log that writes wait |
| Attempts of `broker drain`, `partition rebalance` and `flush` | 8 |
| Leader epoch changes in the logs | 994 |
| Records acknowledged with `acks=all` | 5,869,015 |
| Records read; from the store | 117.2 million; 54.2 million |
| Acknowledged commits; checked changes of users, ACLs, quotas and group offsets | 380,569; 2,750 |
| Transactions: committed, aborted | 3,168, 1,777 |
| Complete scans of the compacted topic; undeletes | 2,853; 142 |
| Longest stall: groups, scans, every other client | 63 s, 73 s, 66 s |
| Segments that `verify` read; damaged ones; unknown objects | 13,374; 0; 0 |
| Violations | 0 |

A controller again reported one snapshot as missing (HTTP 404) and replaced it. The cause is still not confirmed.

A local history showed that `controller add` refuses a controller that has just started and has not yet reached the leader, with advice that does not apply. The
command could wait instead. The documented steps and the fault now wait for the controller's log line. With that, seed 7 ran all 31 kinds of local faults in 499 s without a violation.

## The upgrade from 0.1.0

The recorder of 0.1.0 ran for 85 s against three brokers and three controllers of 0.1.0 on one machine, with MinIO, TLS, SCRAM, ACLs, a quota, two groups and every
documented node setting. After 40 s the cluster was [upgraded](../docs/upgrading.md) to `b2a9327a`. The history had no violation among 367,815 records with `acks=all`, the
longest stall was 41 s on a saturated machine, and the documented client commands of 0.1.0 succeeded afterwards.

## Order of system calls

`SyncBeforeAcknowledgementTest` attaches one `strace` to all three brokers. One tracer stops each thread while it prints the call, so
the order of its lines is causal across processes and no clocks are compared. It finds each record's bytes in the file writes, and
each response by topic id, partition and offset in the socket writes. A write counts as synced if its descriptor has `O_DSYNC`, or
after a later `fsync` or `fdatasync` of the file. Every third `pwrite64` is delayed by 20 ms, so that a missing wait would show.

| Responses, by brokers whose sync had returned | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| `acks=all` | 0 | 0 | 0 | 300 |
| `acks=1`, as the control | 0 | 174 | 55 | 71 |

## Stalls in CI

A CI run failed `TailHistoryTest` and `LostSiteHistoryTest` with `NO_PROGRESS`: transactional producers had no commit for 91 to 105 s, and every other client stalled for 40 to 85 s.
The same commit had passed on another machine, with half the duration of load. Two causes were found; the node logs of the failed run were not available.

- [`partition recover --all`](bugs/recovery-of-many-partitions.md) was most of each stall, and that is fixed.
- `.ci/run` ran all modules in one build. The six history tests are the first system tests, so they ran beside the simulator's one thread per core, although the build
  allots four cores to each cluster. A transaction of this workload takes 0.6 to 1 s on four cores and has a timeout of 5 s; in the failed run 19 were committed in 210 s.
  The system tests now start after the others. No limit, timing, workload or seed of a test has changed.
