# Cold reads

**Problem.** One reader must reach 700 MB/s behind 30 ms of latency, which takes about 50 MB in flight. But 500 readers at
1 MB/s share the same 640 MiB of cache and may download at most 1.5 times what they read, a look-up must stay small, and
none of it may delay live traffic.

**Decisions.** The contents of the cache and the size of windows and GETs are **superseded** by [replay-cost.md](replay-cost.md).
- A reader is recognized by its offsets, not by its client, since jobs share client ids. Its first read downloads one chunk.
  Its window is the least of half of what it has read, two seconds of its recent rate, and 96 MiB, scaled down when all
  windows exceed half of the cache. The first limit makes the factor 1.5 hold by construction, to within one read, wherever a reader stops.
- Read-ahead counts uncompressed bytes from the entries, so it starts the footers of many small segments at once.
- The cache holds verified, uncompressed chunks. Caching stored bytes would hold four times as much, but a replay reads a
  chunk once, and a small fetch would decompress it again and again. Chunks read once are evicted before unread read-ahead,
  which is the opposite of LRU's order.
- A GET covers up to 4 MiB of batches and keeps its memory until a cold thread has decoded it, so the cold threads' progress
  limits the downloads. The delivery rate also falls while the shards' event loops are
  more than 5 ms late, to a floor of 128 MB/s.
- One damaged chunk fails its whole GET. The reader then requests its first chunk alone, so the intact chunks before the damage are served.
- The cold threads are shared by fair queueing. The first version ordered clients by virtual start time and forgot a client
  between its requests. Clients with one request at a time then always came first, and the virtual clock hardly moved, so a client
  with a queue would have starved. Ordering by virtual finish time removes that.

**Measurements.** Real processes, default settings, the embedded store on tmpfs with 30 ms added. The machine was
overloaded by other work (load average 40 to 240 on 32 cores), and cold threads run last, so the speeds are lower bounds.

| Run | Result |
|---|---|
| One reader of 2 GB of JSON (ratio 4.3), calling `PartitionTiering` directly, after a warm-up pass | 1 MiB reads: 710, 747, 844 MB/s; 4 MiB reads: 708, 918, 1,114 MB/s; 2.6 to 3.6 CPU seconds per GB, with the S3 client |
| The same during a burst of other load | 241 to 497 MB/s |
| The same data through one stock consumer with default fetch sizes and verification | 260 MB/s; the limit was not identified |
| 500 stock consumers at 1 MB/s on 6 GB of incompressible history, three brokers | 16.5 GB downloaded for 15.9 GB delivered (1.04); 8 chunks evicted unread; 398 MB/s in all |

Live p99 was 17 ms beside the single consumer and 210 ms beside the 500, at a load average above 200. That says nothing about
the budget, whose effect is measured in [replay-rebuild.md](replay-rebuild.md), with the changes that followed.

## One budget and one queue

**Problem.** A read passed seven limits: three per shard, in arrival order (local, remote, stalled), and four fair ones in tiering (admission,
downloads, threads, cached copies). The first three cancelled the fairness of the others, and a client got a share for each connection.

- The limit for stalled reads existed because a read kept its memory across retries. Each attempt now reserves its own, so it is gone, with its
  timers: 1,000 clients that retry at a damaged object delay another read by less than 500 ms of simulated time (`ColdReadTest`).
- A plain semaphore cannot serve all kinds of work. A store that hangs would take all memory from local reads, and remote reads that hold all
  memory would wait forever for their downloads. `FairBudget` therefore has shares, whose limits may overlap.
- A weight is clamped to its share. Otherwise one oversized download needs the whole budget, part of which its own reader holds.
- Each share keeps its own virtual clock. With a common one, traffic in another share advances the clock, and the order becomes round-robin.
- Memory and threads stay two things: admitted reads amount to hundreds of MiB, and a look-up must not queue behind them for a thread.

Sharing by user and client id first made the wide-fetch scenario of `ReadScenariosTest` slower: 140 s in two runs, against 52 and 66 s before, on a busy
machine. One of its clients reconnects for each fetch, and then waited behind the results of its own closed connections. A read now passes to
the client's next connection. The scenario took 32 s in one run, and the leader read 0.48 GB from the cache instead of 1.45 GB.

The replay rate was [measured later](bursts-and-overload.md#replay-against-010).

## A lagging partition beside live ones

**Problem.** A consumer that lagged in one partition and was live in 1,000 others caught up at 2 MB/s. Each cold partition got an equal share of the response, so that all of them advance,
but the divisor was the number of all changed partitions. Live partitions with a few bytes each reduced the share to its minimum of 64 KiB per round trip.

**Options.** Dividing by the cold partitions of the previous round gave 33 MB/s in one run on six CPUs. It was not taken, because a client without fetch sessions starts every fetch without a
previous round. Counting them in a pass before the round would examine every live partition twice. Instead a round only collects its cold reads, and starts them when it has counted them (`ColdReadRound`).

**Measurements.** MB/s of the lagging partition, for a stock Java consumer with a round trip of 20 ms, over 4 s. Three brokers, three controllers, a 30 ms store and the clients shared four CPUs of a machine
whose load average reached 110. Three alternating runs each; "before" is 0.2.0.

| Source | Live partitions | Before | After |
|---|---|---|---|
| Disk | 0 | 28, 33, 35 | 28, 34, 32 |
| Disk | 200 | 10.7, 10.9, 11.0 | 26, 31, 33 |
| Disk | 1,000 | 2.0, 1.7, 3.9 | 19, 23, 21 |
| Store | 0 | 29, 34, 33 | 30, 37, 34 |
| Store | 200 | 11.3, 12.3, 10.9 | 29, 29, 31 |
| Store | 1,000 | 4.7, 2.2, 2.3 | 22, 20, 23 |
| Memory, which the change does not affect | 1,000 | 14, 22, 7 | 10, 19, 20 |

The target was 17 MB/s, the ingest of the busiest partition in [full-scale.md](full-scale.md). Every cold read now meets it; one of the three runs from memory missed it. The limit is 52 MB/s: the consumer's
1 MiB for each partition in each round trip. The rest of that distance was not analyzed.
