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
wake-ups, each of which can wait for another thread's time slice. Not tried: a lower priority for the compiler threads, a shorter
`sched_runtime` for the live ones, and a JIT cache from a training run.

Wrong guess: safepoints that wait for threads at nice 10. Under replay, the pauses above 15 ms took at most 6 ms to reach.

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
