# The one-hour run of the fuzzers

**Problem.** `scripts/test` runs only the first seeds of each [fuzzer](../docs/testing.md#fuzzers), which says little about rare input.

**Result.** `scripts/fuzz 3600` found no crash, hang or memory exhaustion. The hour is wall-clock time: all fuzzers shared three AMD EPYC
CPUs with each other and with other programs.

| Name | Input | Seeds in the hour |
|---|---|---|
| `frames` | Kafka and operator requests to a running broker, 400 for each seed | 1,419 |
| `sasl` | SCRAM and PLAIN messages | 25 million |
| `http` | Requests to an HTTP port that authenticates | 9.8 million |
| `node-handshake` | The handshake between nodes, with and without TLS | 529,000 |
| `replication` | Pull protocol frames; each seed runs a simulated cluster | 6,346 |
| `controller-wire`, `raft-wire` | Messages between brokers and controllers; between controllers | 12 million; 18 million |
| `metadata-snapshots` | Snapshots of the metadata log | 34 million |
| `group-records` | Entries of the offsets topic | 8.2 million |
| `batches` | Record batches | 17 million |
| `storage-decoders`, `storage-files` | Checkpoints and WAL records; damaged WAL and segment files, with a restart | 65 million; 297,000 |
| `objects` | Object footers, chunks and keys, and manifest pages | Not counted |

The hour ran on commit 54560e8; for `frames`, `http` and `metadata-snapshots` on e8ac0a7, and for `sasl` on b49f61e. The WAL, the pull
protocol and the block codec have changed since; their fuzzers and `frames` passed 330 s on b1ba9b1.
