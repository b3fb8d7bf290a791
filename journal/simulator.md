# The whole-cluster simulator

## Problem

The dangerous faults need three or four events in one order within milliseconds. A system test produces a few leader changes
a second on a whole machine, and cannot repeat a failure.

## Design

- The production controller, broker, storage, tiering and coordinator run on one thread from one seed. Raft is replaced by a
  trusted log that changes leaders and hides outcomes; Ratis has its own threads and clock, so its guards are tested on real nodes.
- Workers run ordinary blocking code as one event. A power loss inside a task throws at the Nth disk operation. This kept
  storage free of callbacks, at the price that two tasks never interleave within themselves.
- Clients call the log service and ignore network partitions and leader epochs, so they reach replaced leaders often.
- Each seed enables a random subset of the fault kinds and draws its own fault rate. These faults keep to one bad disk at a time;
  the loss of several is an [incident](#incidents).
- The checker reads the replicas' synced positions after every event. That finds a missing sync or a too small ISR in the event
  where it happens; waiting for the power loss that would expose it takes far more seeds.

A seed simulates 6 to 14 s of faults and then the recovery, in about 0.2 CPU-seconds.

## Faults that it found

| Fault | Seeds until found | Fix |
|---|---|---|
| The result of a cold read, started for one fetch, exceeded the byte limits of the later fetch that collected it | 5 | Cut it at a batch boundary |
| A replaced leader answered `OUT_OF_ORDER_SEQUENCE_NUMBER` to a producer that had continued with its successor | 343 | Confirm the epoch before reporting a sequence gap |
| A new leader uploaded the segment that its own marker had closed. The marker was never committed, a replica with more records of the old epoch won the next election, and the remote chain then ended inside that replica's segment, for good | 672 | Upload a segment only when its end is committed |
| A follower's open segment was damaged, and only closed segments were repaired, so reads from that follower waited until the segment closed | 271 | The follower leaves the ISR and copies the segment again |
| The longest log won an election with a damaged, uncommitted tail that no replica could repair, so no follower could catch up | 710 | That leader withdraws, and does not report in the next election |
| A restarted broker's clock counted twice in the median. One wrong clock then moved the cluster time by a year, and retention deleted everything | 228 | One clock per broker id |
| A shortened spare WAL file was reused, and reported as damage only by a later start | 2,556 | Replace it before its use |
| A broker with delayed metadata was reassigned away and back in one leader epoch. It rejoined the ISR with its old log, was elected, and then applied the removal and deleted the log | 1,173, after more than 25,000 had passed with other timing | Removing a replica starts a leader epoch |

The third is a flaw of the design, which had said that the first batch of an epoch always starts a segment, and concluded that
all replicas have the same boundaries. That holds only for epochs that survive. The spin model did not show it.

Wrong guesses: several seeds that never finished looked like starved cold reads. They were the simulated consumer, which
dropped its session at every redirect to a follower. Twenty-three others were responses that arrived after the checker had
accepted the loss of a tail.

## 100,000 seeds

Seeds 1 to 100,000 take 14 to 20 minutes on two VMs with 8 AMD EPYC cores each, or 0.13 to 0.19 CPU-seconds per seed. A change of the code
changes what a seed does, so each pass was a new sample.

| Pass | Failed seeds | Cause | Fix |
|---|---|---|---|
| 1 (`95bade6`) | 29,143 and 63,250 | A shortened spare WAL file lay beyond the search for later frames. A much later start reached it and reported damage, just when another replica was erased. Replacing the file before its use had been too late | Replace every short file after a recovery without damage |
| 1 | 68,803 | A leader withdrew because its damaged segment blocked an eligible follower, which "has every committed record". That follower was rolled back, so no eligible replica remained and the partition became read-only | Withdraw only if the blocked offset is not known to be committed |
| 1 | 16,121 and 28,423 | The checker: retention dropped a recovery gap from the metadata while a correct response across it was in flight | It remembers every gap |
| 2 (`519c52f`) | 1,173 | The reassignment away and back, above | A leader epoch starts when a replica is removed |
| 3 (with that fix) | 56,817 | The checker: it ignored the high watermark of a leader that a reassignment had just removed | It reads every broker's |
| 4 (`cf7dd55`) | None | | |
| 5 (`10e2dbb`) | None | | |
| 6 (`4c65a6f`) | None | | |

Each seed of passes 1 and 3 passes with its fix applied to the code on which it failed. The VMs' logs of pass 4 ended before
seeds 47,501 to 50,000, so those ran later, on the same commit.

Both changes of the checker were reviewed separately. A broker that skips one offset after a gap fails the same 9 of 200 seeds with
the remembered gaps as with the metadata's, each by a timeout. A removed leader's high watermark now raises the bound of what clients
may see, but the durability check holds the ISR to that same bound: a leader that commits without its followers still fails it.

## Incidents

**Problem.** 100,000 seeds passed on 0.1.0, which lost acknowledged records that a disk still held. The simulator destroyed several
disks only in an idle, healthy cluster, and then accepted the loss of everything above the remote end offset. It moved one wall clock,
allowed retention to delete anything, and ended every outage within 4 s.

**What survives.** Three ways to decide that were considered:

| Option | Why not |
|---|---|
| The metadata: ISR and eligible replicas | It is what the faults were in |
| A search of the disks' bytes for record ids | It finds deleted records in reused WAL and segment files, and misses compressed ones |
| Open a copy of each disk with the storage module in a second simulation, and compare each batch's epoch with the epoch that committed its offset | Chosen. It trusts local recovery, which the other checks cover |

`SurvivalCheck` does this before and after each destruction. The pass before shows that the product has deleted no copy since the last one.
A replica that a committed reassignment has removed does not count, since its deletion was ordered while the other copies existed.
While an incident runs, the short faults go on, except those that destroy data.

**Retention** is checked against the simulation's time since the record's commit, and against an upper bound of the committed bytes above the
new log start offset, under the setting in the image that holds the removal.

**On the code of 0.1.0** (`2080341`, with these checks), seeds from 0 on:

| Selection | Failed | First seeds | Caught by |
|---|---|---|---|
| Reassignments, drain, replace, rebalance and CreatePartitions added; no incident | 0 of 600 | | |
| `LOST_DISKS` | 4 of 60 | 5, 31, 47 | A gap over records with a copy |
| `UNMOUNTED_DISKS` | 14 of 60 | 7, 14, 24 | The same |
| `OLD_DISKS` | 5 of 60 | 9, 11, 16 | An elected replica lacks committed records (4); a gap over a copy (1) |
| `LATE_DISKS` | 34 of 60 | 4, 6, 7 | The returned copy was deleted (30); DeleteRecords answered an offset inside a gap (3); a gap over a copy (1) |
| `RESTORE` | 20 of 60 | 1, 7, 14 | A gap over a copy (6), evicted records outside the chain (5), an unreported loss (9) |
| `ISOLATED_REPLICAS` | 60 of 60 | 0, 1, 2 | A gap without a confirmation (41); the isolated replicas' records were deleted (19) |
| `FULL_DISKS` | 35 of 60 | 0, 3, 4 | Above `local.capacity.bytes` (26); a broker halted or could not start on a full file system (9) |
| `LOST_LINK` | 14 of 60 | 2, 3, 12 | A write took over 3 s (13), or the cluster never recovered (1). This count includes the false alarm below |
| `--faults WRONG_CLOCKS` | 93 of 200 | 0, 3, 4 | A removal before its time (50), expired producer state (25), retention or deletion stopped (18) |
| `--faults RETENTION_CHANGE` | 24 of 200 | 4, 8, 14 | A removal that the current setting does not allow |
| `--faults INACCESSIBLE_FILES`, on the parent of `b4a78b8` | 41 of 60 | 2, 3, 4 | The cluster never became healthy again |

`LOST_LINK` found nothing (0 of 60) while it blocked only whole links: a broker without any link leaves the ISR and is not elected. The fault
needs a broker that reaches the others while they cannot reach it, so the network can now block one listener.

**Faults that it found in the fixes.**

| Fault | Seed | Fix |
|---|---|---|
| A recovery kept the longest log, whose last records a later epoch had replaced and acknowledged. Readers then saw two records at one offset | 2 of `LOST_DISKS` | A leader commits nothing in an epoch until the metadata has its start; after a restore, the unproven records are retained instead of served |
| A partition was added after the last snapshot, lost with all its disks, and created again at offset 0 | 8 of 250 `RESTORE` | Such a partition starts above a gap |
| Leadership returned every 10 s to a broker whose replication port was blocked | 64, 74 of `LOST_LINK` | Brokers probe their peers' ports |
| A partition resumed from a remote log whose objects had all expired, and refused a running producer's next sequence | 170 of `OLD_DISKS` | A reset without a producer snapshot counts as expired state |
| A follower of the offsets topic retained its segments at every skipped upload, which filled its disk during a store outage | 153 of `FULL_DISKS` | Superseded segments are not retained |
| After a restore, uploads that had been skipped since the snapshot became a placeholder for a missing object | 3,998 of `RESTORE` | In the offsets topic, such a hole becomes a gap |
| A returning disk deleted offset commits inside a gap, because a checkpoint after the recovery had superseded them | 860 of `LATE_DISKS` | A log from before a recovery neither evicts nor drops superseded segments |
| `quarantine/` and `retained/` do not count against `local.capacity.bytes` | 299, 313, 574 and 599 of 600 `FULL_DISKS` | They count, for up to three quarters of it |
| A broker on a nearly full file system cannot start if it must create new WALs, since it writes them before it frees the old ones | 79 of `FULL_DISKS` | Spare and unreferenced files are deleted first |

The first two were at first proposed as documented limits, and for some commits the simulator ended such seeds early and counted them. Both reuse
offsets, so they are failures.

**False alarms.** A CreatePartitions with an unknown outcome took effect after the clients had stopped (2 of 4,000 seeds). A flush for a full stop
refuses writes for a minute, which looked like a stall beside a lost link (4 of 100). A partition that was added just before every disk was rolled
back had only records of the last second. A recovery 52 ms after a disk was swapped used the report of the process that had just lost its power; the
operator now waits until that process is no longer listed as active. After a restore, a gap may begin with records that were deleted and never uploaded.
Drains and changes of the minimum ISR took effect after the operator had undone them. A power loss brought deleted files back, above the capacity.
A failed sync ended a broker just after its fault had ended, and nothing started it again (1 of 6,000).

## Planted bugs

Each was applied alone, and seeds were run from 0 on until one failed. Seeds run in parallel, so the failing seed is among the
first, not always the first.

| Bug | Seed | Caught by |
|---|---|---|
| No epoch check (and no open-upload check) on a segment commit | 178 | Fencing: committed in another epoch |
| A commit need not continue the chain, and uploads start at the local start | 4 | The final flush never completes |
| Truncation to the high watermark | 69 | Durable acknowledgement: an ISR member lacks committed records |
| No truncation of a diverged follower | 0 | The leader's own check of its cursor. Before that check existed, the leader spun forever. |
| A follower reports before its sync | 0 | Durable acknowledgement |
| The leader commits before its own sync | 0 | Durable acknowledgement |
| WAL writes are not synced | 0 | Durable acknowledgement, after a power loss |
| Eviction before the commit | 0 | Publish, then delete |
| Commits do not wait for proposed ISR members | 236 | Durable acknowledgement |
| The high watermark moves below the minimum ISR | 30 | Durable acknowledgement, on an eligible replica |
| A follower joins below the high watermark | 2 | Durable acknowledgement |
| ListOffsets without confirmation | 9 | The latest offset decreased |
| Out of range without confirmation | 699 | An existing offset was reported out of range |
| Reads up to the log end | 0 | A record at the high watermark was served |
| Election from one report | 349 | Durable acknowledgement, after a rollback |
| Ranking by end offset alone | 1,546 | The partition never recovers |
| No rollback of producer state on truncation | 30 | One record per offset |
| A reset without producer state | 1 | A valid batch was refused |
| No checksums on disk and store reads | 4 | The consumer's CRC check |
| Upload of a segment that an uncommitted marker closed | 117 | The final flush never completes |
| Commits while the partition is recorded as fully uploaded | 1 | The checker of that record |
| An erased broker stays eligible | none of 4,000 | `ElectionPropertyTest` and `ElectionTest`. With one bad disk at a time, the rule of two reports covers for it in the simulator. |

## The first 100,000 seeds with incidents

The first 3,200 seeds had passed but one. Of 100,000 on commit bfbf405, 71 failed. The seed numbers replay on that commit only.

| Cause | Seeds | Change |
|---|---|---|
| The snapshot's last leader never committed, and its epochs refuted records that its successor did commit | 20593 | A log with a later epoch is not compared with them |
| CreatePartitions ran before the only broker with those partitions had registered after a restore | 5482, 49921 | It is refused until then |
| An upload that was skipped after a restore was reported as a loss | 49278, 71533 | The skipped offsets count as superseded |
| Skipped uploads made a bucket without a first snapshot look foreign, for good | 78727 | Only objects count as history |
| Two leaders with full disks resigned to each other 3,859 times, which aborted every upload | 37518 | Full followers leave the ISR first |
| The capacity was exceeded, in all but two by `quarantine/` | 35 seeds | It is counted in full, and so is the copy that a repair writes beside a damaged segment |
| Leaders that were cut off from each other each accepted `acks=1` writes for a second after their election, until uncommitted records filled every disk | 3938 of a later commit | The limit of uncommitted bytes also holds until a leader has committed its epoch |
| Checker: commits of a broker that was not yet ready went unobserved | 7 seeds | Its logs are read too |
| Checker: an isolated leader's earliest offset; records that a restore brought back were not read; a slow consumer's timeout | 8 seeds | Corrected |
| `quarantine/` fills a small volume, so the broker rejoins only after the operator deletes it | 7 seeds, such as 34382 | The broker deletes it once it is proved redundant. The first proof accepted a read-only leader, which a scenario refuted |
| The only surviving replica has a damaged, uploaded segment, and its followers never rebuild | 62719 | The offsets topic evicts such a segment too |
| A reassignment removed the last intact copy while the other disks were being destroyed | 77571 | A removed replica is deleted only once it is uploaded, or a leader has recorded a later epoch |
| A retry across a recovery's gap was stored twice: DeleteRecords had removed the only object with its producer state | 5260 | This is the stated limit of idempotence, since deleted data must leave the bucket. The checker accepts it if a recovery finds no object |
| Checker: the incident itself erases the disk that holds a retained copy | 77988 | Copies that an incident destroys are no longer required |

## 100,000 seeds with transactions, purges and compressed segments

3,200 seeds had passed. A run of 100,000 shortly after 6d5ee56c found six failures, but never printed its summary: each simulated broker leaked its native zstd contexts, and a repetition
showed the processes being killed at 32 GB, which at first looked like a pass. Each of the three faults of the product now has a scenario that fails without its change.

| Cause | Seeds | Change |
|---|---|---|
| A hole in the tail. A new leader collected its predecessor's records before its own first commit, so its cursor was not among the active ones. A purge replaced the stream, which drops pending blocks and rewound only active cursors | 77080 | All cursors are rewound, and such records count toward the recovery point |
| A committed transaction with `remote.ack.enable` lost its offset. During an outage the offsets topic skipped the upload of superseded records, which made their tail objects redundant although the bucket lacked the checkpoint | 12793 | No such skip while a topic has the setting; otherwise it waits 2 s. Delaying the record of the checkpoint instead lost it at a change of leader, and full disks then never drained. Rejected: a recovery that replays tail objects below the remote end, which would need two disjoint logs |
| `acks=1` writes filled small disks in the second before a stall is detected, and no follower could catch up | 66137 | Uncommitted bytes are always limited, to an eighth of the capacity |
| Checker: the log start offset lay in a gap after a segment that left the chain in the same entry | 16762 | It skips that gap |
| Workload: transactions ran for minutes beside a consumer with small fetches, until the limit of events | 54506, 89463 | They end 30 s after the cluster is healthy |

On f985faa4, with a new process for every 3,125 seeds, 93,750 of the first 100,000 finished, and one failed. In seed 93612 a recovery ran 120 ms after the partition had lost its leader, before a removed replica
with the longest log had reported it. A recovery now waits 700 ms if any broker is not a replica. That changes the traces, so the 100,000 have not yet passed on one commit.

## The runs for 0.2.0

Each virtual machine had 8 cores and ran one process. In processes of 10,000 seeds the resident size stayed below 10 GB with a heap of 6 GB, so the leak of zstd contexts is gone.

| Commit | Seeds | Failed |
|---|---|---|
| 5e2e89d8 | 100,000 to 149,999 | 142189 |
| b2241924 | 0 to 26,999 | None |
| b2a9327a | 0 to 99,999 | 69377, 96905 |

In 142189 the active controller halted for good, claiming that it had lost metadata. Its replaced predecessor had forwarded one of its entries to a broker before it had applied that entry itself.
It now compares the broker's position again after it has confirmed its leadership. The scenario failed in 10 of 20 seeds before.

69377 and 96905 stored a retry twice, for the reason of 5260: every disk was lost, and every object with the producer's state had been deleted, with the original. The checker accepts that only if the chain is empty
when the gap is recorded; here it was empty when the tail was replayed, and the replay then added an object. The first guess was the new removal of placeholders, which is not involved. Preventing the
duplicate needs producer state that outlives the last object of a partition, which is not built. A wider exemption in the checker was refused in review, because it accepts histories that fail now. So **both seeds still fail**; the broker only reports the duplicate.

| Design, on paper | Judgment |
|---|---|
| Refuse the retry | The Java client raises its epoch and sends the batch again |
| The controller copies the state out of the last object before it deletes that | A new kind of key to verify and delete, and skipped uploads have no object |
| The chain keeps its last entry until the leader has sent the state at its end to the metadata; `SkipUploads` carries that state too | Atomic, and a restore has it. A purge must then wait for that entry, and the state needs a size limit |
