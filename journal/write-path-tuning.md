# Tuning the write path

With [reads above the stored end](reads-above-the-stored-end.md), the [pipelined stream](pipelined-tail-stream.md) and
[reply pacing](reply-pacing.md) in place, the `stock` workload still missed its targets. Twelve small changes were tried.
None was adopted: two features proved necessary, one bug was confirmed, and the other differences are within the noise.
The limit on the fixed store proved to be [the rhythm of the PUTs](expected-writes.md).

## Method

One build read the active variants from a file, so that one cluster of three brokers ran all of them in turn, on an
otherwise idle machine with 32 cores. Each step had 1 s to settle and three windows of 2 s, and most variants had two steps.
This is a screening, not a comparison by three alternating runs. The build lacked pacing's fix for changes of rate.

The cells are the produce-to-consume p99 of each step, in ms. The columns are the modeled store and records per second.

| Variant | fixed, 100,000 | standard, 60,000 | standard, 80,000 | express, 140,000 |
| --- | --- | --- | --- | --- |
| Unchanged | 11,338, 242, 126, 59 | 36, 78, 64, 37 | 74, 74 | 8,192, 52 |
| p: tail PUTs on platform threads of normal priority | 80, 391 | | | |
| b: segment uploads on threads of background priority | 111, 68 | | | |
| p and b | | | 66, 70 | 48, 1,163 |
| r: replication and flush intervals of 2.5 ms | 117, 60 | | 70, 78 | 52, 291 |
| p, b and r | 71, 78 | 59, 50 | 67, 79 | |
| f: fetch interval of 3 ms | 59, 65 | | | |
| t: pacing's target interval of 12 ms instead of 20 | 58, 76 | 39, 66 | | |
| q: a constant pacing interval, a fifth of the mean duration plus three deviations | 43, 58 | 70, 59 | 82, 82 | |
| g: pacing without the test that requests grow | | 36, 53 | 70, 101 | |
| q and g | | 34, 36 | 59, 66 | |
| a: repeats without the limit by spare bandwidth | | 72, 41 | 70, 75 | |
| a, q and g | | 35, 31 | | |
| At most two repeats | | 63, 56 | | |
| No repeats | | | 166, 183 | 72, 53 |
| No pacing | 76, 65 | | | 71, 59 |
| Tail objects uncompressed | 1,376, 2,114 | | 119, 66 | |

Four combinations at 110,000 on the fixed store (unchanged; p, b and r; those with q; those with t) had p99s from 78 to 631 ms,
and in every step the last window was slower than the first.

## Results

- **Repeats are necessary on the standard store.** Without them the p99 more than doubles, and the upload falls from 73 to
  25 MB/s. On the express store no difference shows.
- **Compression of tail objects is necessary.** The guess was that it costs more CPU time and latency than it saves. Without it
  the brokers use 0.5 cores less, but upload 200 to 275 MB/s, and the median PUT on the fixed store takes 68 to 93 ms instead of 36.
- **Pacing switched itself off after a change of rate.** At 60,000 on the standard store, nine of the ten steps without the test of
  growth had a p99 from 31 to 36 ms; of the fourteen steps with it, ten had 50 ms or more. `RequestGrowth` now normalizes by the
  current rate. The test stays, because clients whose requests do not grow lose throughput to pacing.
- **Thread priorities and shorter intervals changed nothing** that two steps can show.
- **A cold cluster that starts at a high rate falls behind** and needs more than the warm-up to catch up: the first steps have p99s
  of 8 and 11 s. A producer whose window is full has little capacity above its rate.
