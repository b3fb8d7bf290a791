# Baseline

The baseline is commit c81276b, the first that runs the whole main job on separate processes: stock clients write with
`acks=all`, live consumers read, closed segments upload, local copies are deleted, and a replay reads them from the store.
Later versions are measured against it:

```
git worktree add ../baseline c81276b
scripts/benchmark compare --systems baseline=../baseline,tierlog --workload fleet --search --rate 45000 --repeats 3
```

## Five minutes of the fleet workload

10,000 records/s for 300 s, with uploads, eviction and 2 unthrottled replay jobs. Every record was verified.

| Store | Live p99 | Replay |
|---|---|---|
| MinIO | 15 ms | 580 MB/s |
| Embedded | 15.6 ms | 650 MB/s |

## Highest rates

On a quiet virtual machine with 32 AMD EPYC CPUs, three brokers with 2 CPUs each. One search each, with windows of 10 s
instead of 30 s.

| Workload | Result | Broker CPUs in use, of 6 |
|---|---|---|
| fleet | 45,000 records/s | 3.0 |
| gateway | 113,000 records/s | 2.4 |
| bulk | 143 MB/s | 1.8 |

The brokers' CPUs limit none of these. A broker on 2 CPUs has one shard, whose thread uses 0.8 of a core on fleet. Gateway
at 124,000 records/s, and bulk, reach a p99 of seconds with idle threads, so they wait for the disk: each of three replicas
writes each byte twice, which makes 860 MB/s of 143 MB/s.

## Commit b1ba9b1 against the baseline

Fleet rose to 93,500 records/s (2.1x), gateway to 135,000 (1.2x) and bulk to 292 MB/s (2.0x). These runs used the same kind of machine,
but did not alternate with the baseline and had windows of 6 to 8 s, so the gateway gain is within the noise.

## Version 0.1.0 (4c65a6f) against the baseline

The baseline alternated with the runs in [Performance](measurements-0.1.0.md#ingest). To save time it had 24 s of warm-up, 6 s windows and two
search steps, against 60 s and 30 s. The short warm-up costs it, and the short windows favor it, most on gateway, where the disk slows down.

| Highest records/s | Baseline | 0.1.0 | Broker CPU-s/GB, baseline | 0.1.0 |
|---|---|---|---|---|
| fleet, disturbed | none (39,100 failed) | 70,200 | | 67 |
| fleet | at least 40,900 | at least 77,300 | 67 | 60 |
| fleet | at least 47,000 | at least 85,000 | 59 | 56 |
| gateway, disturbed | at least 120,700 | 113,000 | 25 | 26 |
| gateway, disturbed | 120,800 | 25,000 (102,700 failed) | 25 | |
| gateway, disturbed | not run | at least 102,700 | | 26 |

Fleet is at 1.8 to 1.9 times the baseline, as a ratio of two lower bounds. The gain comes from using the second CPU (4.7 against 2.8 of 6 cores),
hardly from less work per record. **Gateway shows no gain:** both versions write each byte six times, and wait for the same disk.

Bulk, with the same 20 s of warm-up and 15 s window for both, gave 187, 182 and 183 MB/s for the baseline, and 229, 174 and 260 for 0.1.0.
The medians differ by 1.25x, and one run of 0.1.0 is below the baseline's. So the 2.0x above, from runs that did not alternate, did not hold.

Two mistakes in this comparison: the time limit ended three searches of each version before any step failed,
and each search started at the previous result, so one disturbed run lowered the next two.
