# What the bug fixes cost on the write and read paths

The fixes in `bugs/` were measured together, against 5e2e89d8, and not one by one. Three alternating runs of each commit on an otherwise idle machine with 32 AMD EPYC cores:
three brokers with two cores each, and a store with 30 ms of latency. Each figure is the median, with the range.

| Workload | 5e2e89d8 | With the fixes |
|---|---|---|
| `gateway` at 60,000 records/s: p99 to the consumer, ms | 36 (25 to 50) | 30 (30 to 30) |
| The same: broker CPU-s/GB | 80 (72 to 83) | 74 (73 to 77) |
| `bulk`: MB/s | 294 (280 to 297) | 274 (252 to 285) |
| The same: broker CPU-s/GB | 18.5 (17.6 to 18.7) | 18.9 (18.4 to 20.7) |
| `gateway` at 3,000 records/s with `remote.ack.enable`: p99 to the consumer, ms | 90 (89 to 91) | 166 (164 to 170) |
| 32 transactional producers: transactions/s | 2,666 (2,581 to 2,851) | 2,617 (2,561 to 2,639) |

The first five rows are of e2076618, with `scripts/benchmark compare --systems tierlog --warm-up-seconds 8 --duration-seconds 8`. The last is of 94a6e7f2, with
`scripts/benchmark transactions --systems tierlog --producers 32 --seconds 8`.

- With `remote.ack.enable`, a consumer now waits until an offset is durable, which probably explains the 76 ms.
- `bulk` is about 7% slower, with overlapping ranges. Decoding each compressed block once more is the likely cause; it was not isolated.
- The other differences are inside the earlier commit's range.

Windows of 8 s include the warm-up of the JIT compiler, so these figures do not replace those of `docs/performance.md`. Cold reads, offset commits, broker starts and
transactions with `remote.ack.enable` were not measured.

## The last fixes

The fixes of slow stores, readers and re-created topics were measured against 84c7156e, with the same machine and the first command, and with the default `remote.ack.enable`.

| Workload | 84c7156e | 3ee24aaa |
|---|---|---|
| `bulk`: MB/s | 245 (199 to 250) | 223 (213 to 223) |
| `gateway` at 3,000 records/s: p99 to the consumer, ms | 177 (172 to 183) | 175 (170 to 180) |

The median of `bulk` is 9% lower, but inside the earlier range; sizing tail objects by the store's rate would be the likely cause. An earlier series of the same runs printed neither figure.
Fetches from readers were not measured. Nor were the four later changes, of which the reset of the rate after a small tail object is on the write path.
