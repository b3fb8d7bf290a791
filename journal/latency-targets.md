# The 50 ms target under rebuilds, bursts and other traffic

`scripts/benchmark compare` on a quiet machine with 32 CPUs, with compressed segments, the tail uploader and the [warm-up](warm-up.md), shortly before aae97100. **One run each**, with 35 to 50 s of warm-up instead of 60.
The generator's `schedule-p99` was at most 3 ms. The figures of 0.1.0 are from earlier runs of similar workloads, so the columns are not an alternating comparison.

| Workload | p99 per 10 s, ms | 0.1.0 | Target |
|---|---|---|---|
| many-clients, without replay; killed and erased in the second interval | 22, 319, 20, 30; gap 623 ms | 0.8 to 1.7 s; gap 2.0 s | Held in this run |
| replay-rebuild; killed in the first interval | 385, 138, 53, 46, 114, 48; 437 MB/s; rebuilt in 17 s | 90 to 158 | **Missed**, and so is 450 MB/s |
| burst; the second interval has no burst | 1,221, 14, 155 | 72 to 149 | **Missed** |
| burst across a rolling restart | 354 to 3,785; gap 1,059 ms; **void** | 2.0 s | **Missed** |
| small-fleet at 35,000 records/s | 537, 47; p50 6 ms | 0.6 to 4.5 s | **Missed** |
| compressed | 101, 136 | 650 to 750 | **Missed** |

Not measured: many-clients beside 500 jobs, 12 brokers again ([117 to 120 ms before](full-scale.md#three-and-twelve-brokers-with-demotion-and-replica-groups)), 45 brokers, and the failover gaps at the new highest rates.
On six separate machines, many-clients had 39 to 60 ms outside the failover's interval, and gaps of 792 ms before the warm-up existed and 849 ms with it.

## The void run

The rolling restart failed verification, and the measuring script discarded the message. Of eight further runs on a shared machine, seven were verified. The eighth, with the same options on a nearly quiet machine, was void because
23 records in five partitions were acknowledged with offset -1. That is the documented answer to a [retry that later batches have overtaken](producer-state.md), which five requests in flight allow at a change of leader.
The consumers' checks of checksums, offset continuity and each key's sequence found nothing, so no loss or duplicate was seen. But the verifier stops at a partition's first difference, so the other acknowledged offsets of those five partitions
were not compared, and the first run's cause is only inferred.

So a planned restart under bursts can give a producer no offset, and it then voids the benchmark. Neither the broker nor the verifier was changed.

## Profiles, floors and designs of the misses

The profiles are from brokers with 2 CPUs on separate machines, except where cores of the quiet run are given. A design marked "not built" has no measurement.

**replay-rebuild.** The three brokers used 4.43 of 6 cores: shards 1.01, downloads 0.58, the optimizing compiler 0.48, the tiering loop 0.18 and cold threads 0.14. Until leadership returns, the two survivors carry most of
that on 4 cores. The store and the controllers' CPUs were nearly full too (the store took 2.43 of 3). The floor is the 20 to 26 ms of
[warm brokers without a fault](replay-rebuild.md). Beside 100 MB/s of replay, a survivor's samples after the kill were: compiler 936, shard 703, downloads 331. Designs: the warm-up (kept); lower priorities and an earlier yield of
cold reads (no gain); larger first GETs for a job that has moved (not built).

**burst.** Between bursts p99 is 14 ms, which is the floor. In the two bursts it was 1,573 and 299 ms per 2 s; the shards averaged 0.61 of a core each. On separate machines the busiest shard ran for 73 to 80% of a burst's seconds and waited for
a CPU in another 14 to 21%, so that one thread is the limit while the second core is partly idle. Its samples: client requests 25%, of which validation is half; follower appends 14%; responses 12%; replication frames 8%. The split among two generators there changes
which producer has the busiest key. Designs: a reserve of the tail cache for small partitions (kept; it does not raise the rate); validation of frequent producers on the connection loop,
and a second shard on two CPUs (neither built). A rolling restart puts a burst on two shards instead of three, so it cannot hold before this does.

**compressed.** The shards averaged 0.77 of a core each, so they saturate at the peak of 1.75 times the mean rate; at the trough p99 is 14 ms. The generator took 14.9 cores. On separate machines, the shard's largest items were follower appends (16%), leader appends (13%), replication frames (10%),
producer look-ups (7%) and the evaluation of tiering (7%): the cost is per batch, and most batches hold a few records. Designs: pooled zstd contexts ([kept](bursts-and-overload.md#burst-and-compressed)); a follower that appends
a whole frame and updates producer state later (not built).

**small-fleet.** The brokers used 3.76 of 6 cores, and p50 was 6 ms. Windows of 2 s had a p99 either of 33 to 160 ms, or of 17.3, 11.9, 8.2 and 4.3 s in that order. That fits one connection with about 1% of the records, which drains a backlog from the cold JVM: its
delay fell by 13 s within 16 s. So warm brokers seem to meet its floor, a round trip under 100 / rate seconds (2.9 ms), and the run ended too early to show a steady state. Designs: frequent writers stay on the shard ([kept](request-path.md)); no pacing
for a commit that such a writer waits for (not built).

**A consumer 30 s behind.** The [earlier result](bursts-and-overload.md#a-consumer-30-s-behind) of 90 to 135 MB/s stands; a new run on a loaded machine gave only a profile. The stock consumer spent 48% of its time in `poll` in `prepareFetchRequests`, which scans all 3,000 partitions for
every 500 records, and 25% waiting for the brokers. So an infinitely fast broker would gain about a third, and 500 MB/s needs other client settings. On the broker, the largest item after the compiler was GETs: the benchmark's retention of 60 s
closes segments early, and they leave the disk after 10 s. Designs: threads and priority for local reads (kept, no gain alone); one GET for the footer and the chunks of a small object (not built).
