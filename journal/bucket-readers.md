# A reader without the cluster, and the lag of a replica

**Problem.** Auditors and a second site needed the controllers and the cluster's secret to read the history. With a replica of the bucket that lagged by up to 15 s, nothing showed that lag.

## How old is a replica?

An idle cluster wrote one increment an hour, and a stream's last key does not show whether another follows. So no listing tells a current replica from one whose replication has stopped.

| Option | Result |
|---|---|
| The image's cluster time | It stands still in an outage, so it is no wall clock, and an idle cluster does not publish it |
| An increment every few seconds, with the wall clock | It dates the metadata but not the tail, which is what a takeover loses. Every 500 increments also cost a snapshot |
| The leaders' reports of their stored ends | A broker that is cut off from the controllers still acknowledges, so they prove nothing |
| **A heartbeat with the metadata index and the listed end of each stream** (kept) | One LIST per broker and one PUT every 5 s. No broker changes |
| Only the latest sample in that object | Under load it nearly always arrives before the objects that it names, so a single command could prove no time. The object keeps up to 64 samples, a quarter of their age apart |

Only the kept option was built. A sample's index is that of the last change that is published within a second; the current index would not reach an idle bucket for an hour.

**A deleted key looks like a late one.** The deletion of a tail object can overtake the metadata with its trim. A strict search would then report the age of the oldest tail object, 15 minutes, for most of the time.
The first search therefore started 10 minutes before the last sample, on the guess that later objects show a hole's offsets. That [hid losses](standby-check.md), and the search is strict now. A running reader remembers what it has seen.

## The reader

| Question | Choice | Rejected |
|---|---|---|
| Users and ACLs | A local image without topics, changed by the controller's decisions through the usual requests | A text file: a second syntax and a second validation. The cluster's users: a revocation would lag, and auditors would need an account there |
| Several readers | Each lists only itself | A static list with hashing: without failure detection, a dead reader's partitions would stay unserved |
| Groups | Refused, also OffsetFetch | Answering "no offset": a job from the brokers would reset to the latest offset and skip records |
| A missing object | The cold read's retry, without the damage count | Checking each object before its offsets are listed: a look-up for each of 75 million segments at a start |
| The age limit | The existing lease, renewed from the heartbeat | |

## Measurements

`BucketReaderLoadTest` with delays of up to 30 s for 150 s, on three brokers and three controllers of which one each was killed every 20 s, with transactions, compaction, DeleteRecords, manifest pages and one killed reader.
Six shared CPUs. No run had a wrong, skipped or repeated record, a write, or a loss beyond what `standby status` had shown.

| Seed | Records read | Changes of the replica | Repeated reads in the second half | Lags that `standby status` showed |
|---|---|---|---|---|
| 1 | 120,717 | 13,360 | 1,427 | 22 to 49 s |
| 2 | 113,260 | 12,467 | 1,238 | 25 to 83 s |
| 3 | 147,699 | 17,335 | 1,283 | 23 to 44 s |
| 4 | 110,258 | 12,060 | 1,109 | 24 to 63 s |

These runs precede the test's pause of the segments. The 63 and 83 s were not investigated; an overtaken trim would explain them. With 3,002 partitions of two segments each on MinIO, the command took 3.4 s in one run, and an idle reader 3% of a CPU.

**Planted faults.** A reader that skips a missing object fails that test. A lag that ignores the heartbeat's conditions fails `StandbyStatusTest`, but not the short load test. The first planted fault, `OFFSET_OUT_OF_RANGE` from the cold read, failed no load test and never reached a consumer.

**What remains.** Uploads alone are published every 60 s, so `flush` does not close a reader's distance at once, and the last uploads before a stop may never be listed. A restarted reader can load an older image than it had, if the deletions of increments precede two snapshots.
