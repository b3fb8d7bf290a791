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
