# An independent check of replication, moves and transfers

An independent tester (a model), who had written none of them, read six changes for ways to break a promise: [stalled followers](stalled-followers.md), [automatic moves](automatic-moves.md),
[direct requests](direct-requests.md), [concurrent segment writes](segment-writers.md) with rebuilds from stored blocks, the fetch plan with its cold reads, and frames that are compressed once.
**No loss and no wrong answer was found.** All runs had 2 to 10 CPUs of a 32-core machine at a load average above 100, so their times are no latency figures. Only `SimulatedWithdrawalTest` is in the repository.
The runs precede the separate stall timeout for an outlier, which was only read.

## What was tried

| Subject | Experiment | Result |
|---|---|---|
| Stalls and moves with every simulated fault and incident | Every seed had a stall timeout of 12 ms and a pause of 50 to 190 ms on a random broker every 0.2 to 0.7 s. Seven in eight replaced a broker after 1 s, and two in three had five brokers | 400 seeds passed, with 2,975 ISR removals of a paused broker and 384 automatic moves. So did 120 seeds with restores, old disks and damaged segments, with 1,132 and 117 |
| A withdrawn follower | Its frames to the leader are delayed, so the leader still has its old progress | It stays outside the ISR. Control: without `probeNonMembers` it rejoins in 3 of 3 seeds, while `SimulatedStallTest` passes. Now `SimulatedWithdrawalTest` |
| The buffers of direct requests | 9,972 calls from 24 threads to a socket server that resets, answers before the body, stalls and loses responses, with abandoned uploads and eight closes. Each buffer was overwritten when its call ended | No byte was sent or written afterwards, every call ended, and each success was stored. 46 repeated PUTs got their own 412, which the tail resolves with a read. Control: an early overwrite was detected 1,315 times; in that run one close took over 3 s |
| A rebuild from stored blocks, on processes | 99 MB that could not be uploaded. Each broker was erased in turn, and before the last rebuild a block of the leader was damaged | Every record was intact, from the disks and from the bucket. Only the last rebuild read the disk, for 37 MB; the others came from the tail cache |
| Feature levels | Reading | The new records, requests and frames belong to level 4, which no release has. `pinned` is absent from older data, and the changelog has its upgrade step |

## Histories

Five brokers in two racks, two readers, 3,000 records/s, `replica.replace.delay.ms=4000`, and a pause of 150 to 400 ms on a random broker every 1 to 3 s, beside the faults. One new fault killed a broker, and killed or erased another during its replacement.

- **The first run was not checked.** After six minutes the pauses had demoted a broker, and it was still demoted when the test's wait for full ISRs timed out. That is the documented behavior, and an error of the experiment. The file had no final read.
- **The second run had no violation**, and its bucket passed `verify`. It had the same seed, no pause during those waits, and no idle time after a replacement. In 281 s it had 13 faults, 752,345 acknowledged records,
  101 leader epoch changes, 668 log lines of ISR changes, 234 replacements and 51 moves for balance. The longest stall of a producer was 17 s.

## Open findings

- **A direct request has no socket timeout.** The SDK gives up on a silent connection after twice the base timeout, 30 s. A direct PUT waits for its whole timeout, which is 47 s for a part of 8 MiB.
  With a base timeout of 1 s and 2 MiB, the SDK failed after 2.1 and 3.1 s, and the direct client after 9.1 and 10.2 s. Bodies below 3.75 MiB are unaffected.
- **A new subscription needs no probe** (from reading; not reproduced). A `SUBSCRIBE` of an abandoned connection could arrive between a follower's withdrawal and its next subscription, and admit it with its old position.
  The revocation that the probe replaced had the same gap. A loss would also need the leader's failure before that follower has caught up.

## Edits of existing checks

| Check | Judgment |
|---|---|
| The simulator's `TailCheck` counts the objects that a seal encloses | It accepts more, and rightly: only in a sealed stream, and only blocks that continue the partition, which a recovery keeps |
| `S3ConnectionTest` | Slightly weaker. It shows that a slow connection takes no further request, but no longer that it is closed |
| `SimulatedTailTest` and `BucketJobsTest` on an idle cluster | They allow the heartbeat's calls, with a bound on their number |
| `CatchUpPacerTest` | Its model now lets a sync overtake an earlier one, which one follower's stream cannot do. That may favor the new test's rate |
| `ErrorCheck`, `BucketMetadataTest`, `KnownIssueFixture` | Stricter |
| The tests of frames, pacing, commits, thread priorities and cold reads | As strict; they follow new signatures, formats and values |
