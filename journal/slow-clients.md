# Slow clients, and the budgets of a process

## Problem

Version 0.1.0 closed a connection that held request or response memory for 2 s without its buffer growing or a write completing. A buffer
was sized for the whole frame after a sixteenth had arrived, so it stopped growing while bytes still came. Each event loop also had its own
budget, 10 MiB with 8 shards. So 300 uploads of 1 MB at 50 KB/s were all closed, as were a 16 MB fetch response read at 2 MiB/s and Produce
requests of 32 to 63 MiB at 10 MiB/s. `SlowClientsTest` has these cases, and all failed before the change.

Each component also sized itself from the direct memory, with floors for each shard, and tail caches were outside the JVM's limit. With 614 MiB and
8 shards, writing 800 MB gave a peak resident size of 747 MiB; it is now 254 MiB (one run each, heap not pre-touched).

## Decisions

- **One division** (`ProcessBudget`). A tail cache cannot be smaller than four batches of 16 MiB, so the shard count follows from the memory
  instead: one shard per 512 MiB. Refusing to start was rejected, because such brokers ran before.
- **Requests get 7/32 of the direct memory instead of 1/16.** A frame that waits for admission uses up its client's request timeout, so a usual
  fleet's backlog (1,333 x 250 KB) has to fit at once. Tiering pays: its share falls from 1,024 to 872 MiB with one shard, and to 576 MiB with eight.
- **Whole frames in arrival order, from one pool of the process.** Partial reservations alone can deadlock when they fill the pool.
- **A quarter of the pool is reserved in steps, by speed.** Whether a link is fast is known only after memory was given to it, and a frame that progresses is
  never evicted. So an unproven frame may only double its buffer, a slow one is sent to the queue, and each class has a lower ceiling than the next.
- **Progress is any byte, counted in sweeps and not in time**, so a pause of the broker evicts nobody. The read-complete event is used, since TLS delivers
  nothing until a 16 KiB record is whole.
- **Output progress comes from `TCP_INFO`.** A socket becomes writable only after a third of its send buffer has drained, which takes 80 s at 16 KB/s with 4 MB.
  `TCP_NOTSENT_LOWAT` would show it too, but makes every fast consumer wake the shard for each few hundred KiB.
- **TLS handshakes have event loops of their own, at nice +6.** Netty's executor for delegated tasks does not help: with BoringSSL the signature is not such a task.
  Peers likewise authenticate on the acceptor, and get the server's proof only after the move, so that no frame can arrive in between.
- **Logins and slow backlogs are paced on the shard** (`RequestPacer`): 8 set-up requests per poll, and 512 KiB of slow frames in flight.
- **A frame that has been arriving for 250 ms moves to the connection loop, and is read at intervals** of up to 250 ms. In the `devices` workload, reading and
  decrypting cost more than storing. The table has one broker's CPU milliseconds per second at the peak, from one run each on a busy machine, where latency was too noisy to compare.

| | Shard | Connection loop |
|---|---|---|
| Read on the shard, at every packet | 820 | 120 |
| Moved to the connection loop | 350 | 680 |
| Also read at intervals | 300 | 310 |

The JIT compiler took up to 900 ms per second meanwhile, because a broker first runs these paths during the reconnection.
Running it at nice +6 was worse (last row below).

The whole workload, one run per row, on a machine whose other processes used the listed number of cores. Rows marked * had `retention.ms=3600000` on the live topic. With the
default of 60 s, every run has a spike 60 s after its first record, at the first uploads, whether or not devices are active.

| | Other cores | Last device, s | Live p99 during the uploads, ms |
|---|---|---|---|
| Kafka 4.4 | 19 | 23.8 | 2,023 |
| Tierlog | 7 | 20.4 | 82 |
| Tierlog * | 17 | 22.1 | 58 |
| Tierlog * | 7 | 20.5 | 38 |
| Tierlog *, one core per broker, backlogs of 1 KB, 2,000 records/s | 0 | 6.0 | 178 |
| Tierlog *, compiler threads at nice +6 | 5 | 20.9 | 93 |

A wrong guess: TLS seemed to encrypt a whole fetch response into a private copy, so responses were sliced and fed by writability. The test for it passed
without the change (20 unread responses of 16 MiB, 24 MiB in the pool), because Netty 4.2.21 already suspends encryption. The slicing was removed and the test kept.

Not built: slow frames on the heap (G1 would copy them or give each 1 MB frame two regions), in files (descriptors and disk space), or in the kernel with
`SO_RCVLOWAT` (outside every budget).

## Known limit

There is no minimum rate. Authenticated clients that send a sixteenth of a large frame and then a byte every few seconds can fill the ordered pool. Fast clients and small
requests continue then, but other slow frames wait.

The first 4 KiB of a frame, and with TLS one record of 16 KiB, are read without a reservation, because a small request must never wait. Each open connection therefore
takes that much from the ordered pool; see [limits](limits.md#what-the-tests-found).
