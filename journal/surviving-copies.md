# Surviving copies

**Problem.** Replication held in every test of 0.1.0, but recovery trusted old metadata over intact disks. With stock clients: a restore after a
replica move lost 1,000 of 1,000 records and reused their offsets; one start without the volumes made 3,000 of 3,000 unreachable; `partition recover`
deleted the only surviving copy; and an old disk beside an erased one lost 3,000 records without a report.

The rule now: a log is elected only if the metadata proves it complete. Any other log is kept, and `partition recover` uploads the longest.

## A committed offset outside the disks

| Option | Result |
|---|---|
| Record each commit at the controllers before the acknowledgement | Exact, but writes would stop without a quorum. Not built |
| One metadata entry for each shard and interval | Up to 360 entries per interval with 45 brokers, each applied by every broker. Not built |
| **Leaders report every 200 ms; the controller writes one record per tick of 500 ms** | Elections read the buffered reports too. 3,000 active partitions take 162 kB per tick, and at best 1.3 ms to decode and apply |

The offsets are a map of their own in the image, because a change of `Partition` reaches every replica. One entry holds at most 60,000 epochs: 30,000
partitions with 32 epochs each took 13.7 MB, near the limit of 16 MiB.

An offset alone is not enough. A deposed leader's log can end in records that its successor replaced, so the record also has the epochs' start offsets,
and a recovery cuts there. The simulator then found a successor that committed and lost its disks before its first periodic report. Cutting every log of
an older epoch at its own high watermark would be safe, but a log's stored high watermark lacks its last batch, and brokers that die together often get
one more epoch in which nobody leads: acknowledged records would be dropped in the most common case. Reporting the start with the first commit would only narrow the window. So a new
leader now commits nothing until the controller has recorded its epochs. That commit runs in parallel with the sync of the marker, and a quorum was needed for the
election a moment earlier anyway. Its effect on the failover time is not measured.

After a restore the epochs since the snapshot are unknown, and a lone disk cannot tell whether all brokers died together or it died first. The first version always cut
the log at its stored high watermark, which an idle shard writes to its WAL after 20 to 40 ms. With a kill of all brokers right after the last acknowledgement, only 944 of
1,000 records stayed at their offsets: the common case paid for the rare one. A proof would need a second sync before each acknowledgement, or the store in every election.
So the log is cut unasked only if another disk shows a later epoch. Otherwise the command names the offsets in doubt, and the operator, who knows the order of the failures,
decides with `--proven-only`. The simulated operator adds it exactly when a disk holds a replaced record; in every other seed no record with a copy may be skipped.

## The tail as a second witness

The committed offset stands still without a quorum, and is as old as the snapshot after a restore. Rolled-back disks then lost any amount unnoticed, although tail objects held the records.

| Option | Result |
|---|---|
| Every election from reports waits for the seals, as with `remote.ack.enable` | A power loss during a store outage would leave every partition without a leader, and each restart of a single replica would replace the streams of all brokers. Used only after a restore, which needs the store anyway |
| Wait only if the quorum was absent | After a power loss the controller cannot tell whether the brokers outlived it. Not built |
| **Wait up to 3 s for the streams of ended brokers, and compare a later seal with the epochs** | The scenario lost acknowledged records in 10 of 10 seeds before, and in none after. A full restart takes the store calls of one seal longer, which is not timed separately |

The wait of 700 ms for removed replicas stays a delay, not a proof. A proof needs those brokers in the partition's state; a late log is retained, so the cost is an export and no loss.

## Directories that return

A broker that registers with another directory is no longer eligible, but the state remembers the old directory until the ISR has its minimum size again.
The first version assumed that nothing is committed in between. The spin model refuted that: a leader with outdated metadata counted the
follower's new process, on the replacement directory, as the old ISR member. A leader now refuses a required follower whose broker epoch it does not know
(`without-registration-check`).

## Restore from an old snapshot

| Option | Result |
|---|---|
| A reassignment or a new topic waits for a snapshot | Exact, but neither would work during a store outage, when a broker may have to be replaced. Not built |
| Brokers only report their logs | A log has no topic name or settings, and nothing says how many reports suffice on brokers that the snapshot lacks. Not built |
| **Each broker stores the assignments, and hands them over when it registers** | One synced file per change of the broker's own partitions. A new replica, and a leader that admits one, wait for it |

Two of three reports are no longer always a proof: both replicas may have missed a move, while the leader and the new replica lost their disks. So either all
replicas report, or fewer than `min.insync.replicas` directories of the whole cluster are missing. The price: after the loss of the controllers and of two brokers'
disks, partitions with one replica there need a recovery, which loses no record but leaves a gap.

A partition that was added after the snapshot, and whose disks are all lost, leaves no trace. Since it cannot be ruled out while `min.insync.replicas` directories are
missing, a partition that is added to an older topic then starts above a gap.

## Recovery

The surviving log is uploaded by a read-only leader, and the gap follows it in the remote chain, so local logs stay contiguous. Electing it as a normal leader
was rejected: its new epoch marker would make it outrank a complete log that returns, and clients would see the latest offset decrease. Once the upload
has begun, no log is elected before the gap, since the last uploaded segment ends where no other replica's does.

Segments inside a gap are copied to `retained/` before a reset. Renaming them would save the copy, but WAL replay and file reuse refer to the original files.

## Evidence

The eight system tests of `RestoreAfterMoveTest`, `ReturningDisksTest` and `SurvivingDiskTest` failed before the change. `SimulatedSurvivingCopiesTest` has the
same cases, and the model has `rollback-and-erasure`, `two-rollbacks` and `returning-disks`.
