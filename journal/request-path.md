# The path of a small request

## Problem

The baseline carried 45,000 records/s of the fleet workload while half of the brokers' CPU time was idle. Two limits showed.

- **The busiest connection.** It sends 1% of all records with five requests in flight, so at 100,000 records/s it needs a
  round trip below 5 ms, and about 3.5 ms to absorb bursts. When it falls behind, its 1% alone fails the p99.
- **One shard thread on two cores,** which was 80% busy.

## Profile and roofline

CPU samples of one broker at 90,000 records/s with two shards, as shares of the whole process:

| Work | Share |
|---|---|
| Writing responses, of which the `sendto` call is 26% | 34% |
| `recvfrom` and `epoll` | 10% |
| Replication frames and pulls, with their socket calls | 11% |
| Appends as leader and follower, with validation and producer state | 9% |
| WAL threads | 9% |
| zstd for uploads | 3% |

A response costs about 19 µs, because on loopback the sender also runs the client's receive path and wakes its thread, and a
wake-up of an idle virtual CPU is an exit to the host. No broker design avoids this call: connections are too slow to share
one. All work together takes 44 to 52 µs per record, so six cores bound the workload at 115,000 to 135,000 records/s.

## Options

The figure is the mean round trip of the busiest connections, inside the broker. Within a table, variants alternated every 2 s in
one process, and each figure is the median of three or four such intervals. The host had other tenants, so only large
differences count. A first attempt, on a machine that also ran builds, gave 15 to 50 ms for every variant and was useless.

### Polling between responses (kept)

One commit completes dozens of requests. Writing all their responses before the next poll delays every step of the next
commit, four times over. Now a loop writes a few single acknowledgements and polls again, and pipelining connections and
fetches go first. One shard at 80,000 records/s:

| | Round trip |
|---|---|
| All responses at once | 64 ms |
| Four at a time | 14 ms |

The first version also queued fetch responses behind the acknowledgements. Its p99 was 50 to 90 ms at 70,000 records/s although the
round trip was 2.5 ms; that queue is the probable cause.

### The second core: a second shard, or a connection loop (kept)

A second shard doubles the WAL syncs and the replication frames, and both shards then compete with background threads. A
connection loop owns no partition: it does the socket calls and validation for connections below about 100 requests/s, and frequent writers
stay on the shard. At 100,000 records/s, in two consecutive runs, of which the first lost more time to the host:

| | Two shards | One shard and a connection loop |
|---|---|---|
| Default scheduling | 9.3 ms | 9.5 ms |
| Time slices of 100 µs (WAL) and 300 µs (shard) | 7.6 ms | 7.0 ms |
| And background and compiler threads at nice 10 | 7.6 ms | 4.7 ms |
| And those threads in `SCHED_IDLE` | 7.1 ms | 3.9 ms |
| Broker cores, of 6 | 5.5 to 5.8 | 5.1 to 5.6 |
| Syncs per second, all brokers | 3,200 | 1,700 to 2,200 |

Two shards: 8871bd1, removed in 6be47a5. Pinning each shard to a core gained at most 1 ms, and would
collide between brokers that share a machine. A thread that only sends responses was rejected on paper: Netty closes a
channel's descriptor without asking, so another thread could write to a reused one.

### Scheduling (kept in part)

A trace of context switches showed shards that were runnable, but preempted, for 23% of the time, mostly in gaps above 1 ms. The kernel
ticks every 4 ms, and a compiler or upload thread keeps its core until then, unless a thread with a shorter time slice wakes up.
The kept values are the short slices and nice 6 for background work; nice 6 itself was not isolated in a quiet run.
`SCHED_IDLE` was fastest but is unsafe ([thread priorities](thread-priorities.md)), and nice 10 would leave uploads too little
under overload. Compiler threads keep their priority, since a starved compiler prolongs the warm-up.

### epoll (kept) or io_uring; G1 (kept) or ZGC; huge pages

One shard at 70,000 records/s, one run each, with pacing at 1 ms and at 0.5 ms:

| | Round trip | Broker cores | p99 of the run |
|---|---|---|---|
| epoll, G1 | 2.8 and 2.3 ms | 3.54 | 72 ms |
| io_uring | 2.5 and 2.1 ms | 3.59 | 69 ms |
| ZGC | 2.6 and 2.3 ms | 3.54 | 91 ms |
| Transparent huge pages, pre-touched heap | 3.0 and 2.5 ms | 3.54 | 58 ms |

The guess was that io_uring would save a third, by batching the calls. But the time is in the TCP stack, which it runs too. Its
10% is within the variation between runs, it needs a private buffer for each read, and containers often forbid it. It ran without a
buffer ring: 97a6f04, removed in 8470166. G1 paused for 4 to 7 ms every few seconds in these runs, which leaves ZGC
nothing to gain below a 50 ms limit: b36d8e4, removed in 4e905e2.

### Pacing: none, fixed or adaptive (kept)

The interval between replication frames and between fetch responses (1 ms and 4 ms), one short run each:

| | p50 and p99 at 1,000 records/s | The same at 20,000 | Broker cores at 20,000 |
|---|---|---|---|
| None | 1.2 and 4.1 ms | 2.1 and 9.9 ms | 3.6 |
| Fixed | 2.7 and 6.9 ms | 5.3 and 13.9 ms | 2.9 |
| Adaptive | 1.3 and 4.8 ms | 5.2 and 14.7 ms | 2.9 |

Fixed: 3ef50a0, removed in 7035ecb. Halving the replication interval shortened the round trip by 0.5 ms while a core was
idle, and gained nothing at 100,000 records/s, where the extra syncs take the CPU time.

## Four CPUs per broker

On 4 CPUs a broker has two shards. The guess was that the rate would nearly double; on the shared disk it did not move
([figures](measurements-0.1.0.md#four-cpus-per-broker), commit 1361919). Cores are sums over the three brokers, of 12.

| Step | p99 | Brokers | Shards | Connection loops | Generator |
|---|---|---|---|---|---|
| Gateway, 130,000 records/s | 15 ms | 4.9 | 2.8 | under 0.3 | 6.6 |
| Gateway, 171,000, in the same run | 2 to 7 s | 2.0 | 1.0 | under 0.3 | 4.0 |
| Gateway, 299,000, files on tmpfs | 21 ms | 6.0 | 3.5 | under 0.3 | 8.8 |
| Uniform fleet, 149,000 | 14 to 31 ms | 8.9 | 3.1 | 4.4 | 7.4 |
| Uniform fleet, 172,000, in the same run | 20 ms, then 4 to 6 s | 6.4 | 1.9 | 2.7 | 5.5 |
| Uniform fleet, 172,000, files on tmpfs | 17 to 25 ms | 9.8 | 2.8 | 4.4 | 7.7 |

These failing steps use less CPU time than those that pass, in the brokers and in the generator, so the threads wait. Each run wrote 60 to
76 GB while the disk was busy for 72 to 86 s, which is 820 to 980 MB/s. With six writes of each byte, the roofline is 137,000 to 163,000
records/s. On tmpfs, gateway delivered 395,000 records/s with a p99 of 112 to 176 ms, and fleet 206,000 with 19 to 89 ms on 10 cores.
There is no 2-CPU figure for tmpfs to divide these by: its one run was disturbed, and delivered 164,000 gateway records/s with a p99 of seconds.

The two uses of more cores, shards and connection loops, are compared above on 2 CPUs. Neither writes fewer bytes, so they were not
compared again on 4. The designs that do are in [disk bandwidth](disk-bandwidth.md); bypass needs 128 KiB of one partition per frame.

## Thirty minutes

The first two long runs took their rate, 75,000 records/s, from searches on another machine. In the first, beside other programs, 104 of 162 intervals
met 50 ms. The guess was that an otherwise idle machine would pass; in the second run no interval did. Short runs of 1361919 and 4c65a6f
at that rate failed alike, with 67 and 65 CPU-s/GB, so the code between them was not the cause. A search then found 51,200 records/s, and the third run
passed at 80% of that. The machine's speed varies too: the first run did better at 75,000 than that search would suggest.

## What is left

Under the same load, a host that withholds CPU time raises a sync from 0.5 to 2.5 ms, and the busiest connection then fails at
rates far below the CPU limit. A producer with more requests in flight would not, but idempotence allows five.
