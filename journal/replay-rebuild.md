# Replay and rebuild beside live traffic

All runs: `scripts/benchmark compare` on 16 reserved CPUs of a shared machine, with the brokers' files on tmpfs. **Each variant ran once**, so
only large differences mean anything.

## 500 jobs during a rebuild

**Problem.** Live p99 must stay under 50 ms in every 10 s after the failover. Beside 500 jobs and without a fault it was 24 to 26 ms.
The table starts with the interval after the one that holds the kill.

| Design | Live p99 per 10 s, ms | Replay, MB/s |
|---|---|---|
| Leadership returns at 16 partitions a second | 500, 758, 124, 33, 29; in another run 254, 995, 219, 171 | 487; 429 |
| It returns at 2 a second per broker | 77, 93, 28, 28, 24, 28, 34, 48 | 498 |
| In addition, GETs at cold priority, a faster delivery limit, and the shorter fetch path below | 90, 73, 52, 21, 20, 18, 256, 287 | 498 |

- **Slow return.** The new JVM got 133 leaderships and a third of the jobs within 8 s, before it had compiled the code for either. Now each
  broker regains a hundredth of its partitions, or one, every 500 ms. The cost is about a minute of imbalance.
- **GETs at cold priority.** The store client ran on virtual threads, whose carriers took 25 to 50% of a core at normal priority. Ranged GETs now
  have platform threads at nice 10. The shard's wait for a CPU in the four 5 s samples after the kill fell from 42, 38, 34 and 24% of the time to 37,
  33, 18 and 20%, and the client's CPU from 0.73 to 0.64 cores. Latency did not improve measurably.
- **The delivery limit** stood at its maximum of 16 GB/s in most samples, since it needed 13 late probes in a row to reach the actual rate. It now
  falls from the actual rate. Its gain was not measured by itself.
- The last two intervals of the third row began when the replay partitions returned to the new broker. Its cold threads then took 5 CPU-seconds
  per GB against 0.3 when warm, and writes to tmpfs became three times as expensive on a surviving broker too. That suggests the first touch of
  the host's memory pages, but a priority inversion through the new threads is not excluded. No safepoint exceeded 60 ms.

**The target is missed.** The profile of a surviving broker, in percent of a core, at 250 to 280 MB/s of replay:

| | JIT compilers | Store client | Shard | Tiering loop and cold threads | All, of 200 | The shard waits for a CPU |
|---|---|---|---|---|---|---|
| 10 s after the kill | 47 | 50 | 49 | 21 | 176 | 33 |
| 40 s after the kill | 3 | 29 | 58 | 16 | 114 | 7 |

So the roofline allows the target: the warm broker uses 57% of its two cores, and p99 is about 20 ms. For 25 s after the kill, all three
brokers compile at normal priority, and each moved job starts again with small GETs (480 a second against 290). A record needs about six
wake-ups, each of which can wait for another thread's time slice.

Wrong guess: safepoints that wait for threads at nice 10. Under replay, the pauses above 15 ms took at most 6 ms to reach.

### Four more designs, none kept

With short time slices for live threads and without the zeroing of pool chunks, the intervals were 73, 81, 30, 23, 40, 22, 19 and 25 ms. At a
resolution of 2 s there are two peaks: 3 to 7 s after the kill, while the survivors compile and upload the segments that the new epochs closed,
and 10 to 20 s after it, when the new JVM first joins ISRs or leads. These runs had 13 CPUs, beside 9 to 15 busy ones.

| Design | Result |
|---|---|
| No deoptimization on new branches (`-XX:PerMethodTrapLimit=0`) | 63 and 52 ms in the first two intervals; the optimizing compiler still took 11 to 44% of a core |
| The optimizing compiler at nice 6 | Peaks of 89 and 90 ms per 2 s; the shards still waited 12 to 33% of the time |
| Cold reads yield at a shard delay of 2 ms instead of 5 | Peaks of 124 and 144 ms per 2 s, at the same replay rate |
| A new follower stays outside sufficient ISRs while it copies (beef0de, removed in 14099ce) | The second peak moved 10 s later. Alternating runs: 49, 61, 23 and 63, 95, 35 ms with it; 55, 98, 73 and 105, 94, 101 without |

The last row looks like a gain, but its largest differences lie in an interval that the change cannot affect, and the replay fell to 405 and
459 MB/s in the runs without it, which points to the machine. It would keep partitions at two copies for up to 20 s longer, so it needs better evidence.

## A lagging live consumer

**Problem.** On [45 brokers](full-scale.md), a consumer that had fallen out of the tail cache in one partition never caught up. Besides the missing
read-ahead, each cold read was limited to an equal share of the response among all partitions of the session, down to 64 KiB, and each read ahead
inherited that size. The share is now taken among the partitions that have something to return.

One stock consumer reads 2 GB of local data in one partition, while it follows other partitions at their ends. One run each, second pass:

| Other partitions | Before, MB/s | After |
|---|---|---|
| 0 | 506 | 519 |
| 200 | 230 | 425 |
| 3,000 | 122 | 145 |

The first pass, seconds after the 3,000 partitions were created and beside other users of the disk, gave 5 MB/s before and 36 after with 3,000
partitions. With 200 partitions the share was already close to the client's 1 MiB, so part of that row's difference may be noise. The run on 45
brokers was not repeated.

## One job

**Problem.** A stock consumer has one fetch in flight, so each millisecond in the broker lowers its rate. A fetch waited for a cold thread to
copy its batches, behind the decompression of its own read-ahead.

The tiering loop now copies cached batches itself, and a shard starts a client's next read when it hands over a large result. That read uses
only the first quarter of the shard's budget, and a look-up's first result is too small to start one. With the two changes above, one job
went from 303 to 397 MB/s; the shares of the four changes were not separated.

Compressible history costs a broker about 2.7 CPU-seconds per GB, from a profile of 32 jobs: 1.0 for zstd and checksums, 0.85 in the store client (about
2 ms per GET, of which a tenth reads the socket), 0.35 on the tiering loop and up to 0.5 for sockets. Live traffic leaves 1.5 of two cores, so
the roofline is about 550 MB/s per broker. 32 jobs reached 437 per broker, while the compilers still took 0.3 cores of each. Whether
the single job is limited by its consumer was not established. The next steps are fewer, larger GETs for compressed chunks, and a
fetch response that refers to the cached chunks without a copy.
