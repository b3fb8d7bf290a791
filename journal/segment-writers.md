# Three threads write a shard's segment files

**Decision.** Writes of different files overlap on three threads. Every other file task still runs alone, and completions keep their order (`RunningFileTasks`). A follower waits longer for its leader's blocks.

## The problem

From 200,000 records/s of `large-batch` on, the p99 jumped from about 60 ms to 400 to 800, with a fifth of the CPU time idle. In those steps the segment threads took 1.44 to 1.68 cores instead of 1.1.

One thread compressed the leader's batches, waited for each direct write, and also wrote the blocks of both other leaders. Those writes counted against the limit of four pending flushes, so they kept the leader's own
flushes waiting. Its blocks then came late, its followers compressed the same batches themselves, and their own blocks were late in turn. `batching-fleet` showed the same at 120,000: 1.10 cores instead of 0.7.

## Options

One screening run of each build on an otherwise idle machine, with steps of three 3 s windows. Cells have the consumers' p99 in ms, and the cores of the segment threads. The runs with three threads had a slower host, which withheld up to 1.5 CPUs.

| Option | `large-batch`, 200,000 | 220,000 | 240,000 | `batching-fleet`, 120,000 |
|---|---|---|---|---|
| One thread, at nice 12 or 16 | 393; 1.68 and 63; 1.11 | | 618; 1.46 | 189; 1.10 |
| Three at nice 6 | 350; 1.18 | | | |
| Three at nice 6; the leader flushes at 60% of its limit | 165; 1.23 | 161; 1.28 | 1,278; 1.20 | 101; 0.80 |
| Three at nice 9 | 246; 1.66 | | | |
| **Three at nice 9; the leader flushes at 60%** | 103; 1.31 | 74; 1.40 | 69; 1.46 | 76; 0.79 |

The last two columns also had longer commit intervals. The run at nice 6 had slow PUTs too, with a p99 of 130 to 270 ms, so it does not isolate the priority.

- **Three threads at the priority of one are worse for the shard**, which waited for 0.8 to 0.9 cores. They now have nice +9.
- **Nice +13, below the compiler, starved them.** In one run of `batching-fleet` at 90,000, 100,000 and 110,000 records/s, they took 0.84 to 1.01 cores, and the p99 was 274, 86 and 194 ms instead of 64, 78 and 68.
  `large-batch` gained nothing: 74 ms at 220,000 and 70 at 240,000.
- **The slack is divided.** An earlier flush makes smaller blocks, and those under 85 KiB are compressed again at the upload. So the leader's limit fell only from 3/4 to 5/8, and the follower's rose from 5/4 to 3/2. That gives about the same slack as the measured variant.
- **Not built: a follower stores late batches uncompressed.** It would end the feedback wholly, but writes four times the bytes just when the disk may be the cause.
