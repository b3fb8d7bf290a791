# Saying what is slow

**Problem.** With a p99 of 13.6 s, and on a store on which no `acks=all` write succeeded, `status` said "healthy". The histograms had the answer, but only for someone who knew how to read them.

**Design.** `WriteDiagnosis` is a function from five periods of 5 s of one broker's histograms to a list of causes. `status` and the page print that list, and the alert reads it as a gauge, so the three cannot disagree.

| Option | Why not |
|---|---|
| Diagnose in `status`, from all brokers | It would have to wait for two samples, and the alert would need the same rules again in PromQL |
| Quantiles over the whole window | One failover is over 1% of 25 s, and a cause would be shown for 25 s after its end |
| Name the follower from its own disk and CPU metrics | Misses a slow link, and names a follower that no commit waits for. The leader now records which follower each sampled commit waited for last |
| A full window alone marks a producer | Every busy producer has five requests in flight while it waits for the bucket |
| Full batches mark a producer | Misses librdkafka, which sends one small partition per request. The age of the records shows the backlog of both |
| Every slowdown makes the cluster unhealthy | Scripts wait for `healthy` between restarts, and one producer's settings would stop them |

The window is sampled by the listener's existing sweep, so a request pays one comparison and no clock read. The cost of the follower's sample, two clock reads for each commit round of a shard, was not measured.

## Trial

Three brokers, one controller and the clients shared six CPUs of a busy machine, with a store model of 30 ms. One run each; `status` was read 12 to 35 s after the fault began. The thresholds were set before it, and are judgments.

| Situation | Acknowledgements, p50 and p99 | `status` |
|---|---|---|
| 6,200 records/s | 56 and 71 ms | Healthy, nothing named, twice |
| The store takes 300 ms | 609 and 810 ms | Available but slow: the store, on each broker |
| The store takes 3 s | 4.6 and 9.9 s | Needs attention: the store |
| The store does not answer | None | Needs attention: no write is acknowledged |
| 20 s after that | 52 and 64 ms | Healthy |
| A follower is paused for 100 of every 130 ms, and is needed for the minimum ISR | 198 and 277 ms | Broker 1 waits for broker 3, which is also demoted |
| One broker shares one CPU with twelve busy loops | Not recorded | Broker 1 lacks CPU time, 800 ms of each second. Its HTTP port did not answer within 3 s, so its alert would be `TierlogNodeDown` at worst |
| Java with the default `batch.size`, Java with one request in flight, librdkafka on 300 partitions | Another producer had 52 and 66 ms | All three, each with its setting; not the fourth producer |

On 45 brokers that lacked CPU time, an independent tester (a model) found two faults. A producer with `batch.size=262144` was told to set that value; the advice now depends on its batches.
And followers were named whose machines were no slower than their leaders'. That remains: a commit's duration goes to its last follower, however small its lead over the other, so general overload names followers too.

**Limits.** A producer whose clock is over 0.5 s behind, or whose timestamps are those of recent events, is named whenever its window is full. A slow disk and steal time were tested only on synthetic histograms.
