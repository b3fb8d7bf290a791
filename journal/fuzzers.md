# The one-hour run of the fuzzers

**Problem.** `scripts/test` runs only the first seeds of each [fuzzer](../docs/testing.md#fuzzers), which says little about rare input.

**Result.** `scripts/fuzz 3600` found no crash, hang or memory exhaustion. The hour is wall-clock time: all fuzzers shared eight AMD EPYC
CPUs of one virtual machine.

| Name | Input | Seeds in the hour |
|---|---|---|
| `frames` | Kafka and operator requests to a running broker, 400 for each seed | 1,490 |
| `sasl` | SCRAM and PLAIN messages | 27 million |
| `http` | Requests to an HTTP port that authenticates | 1.7 million |
| `node-handshake` | The handshake between nodes, with and without TLS | 995,000 |
| `replication` | Pull protocol frames; each seed runs a simulated cluster | 16,430 |
| `controller-wire`, `raft-wire` | Messages between brokers and controllers; between controllers | 39 million; 76 million |
| `metadata-snapshots` | Snapshots of the metadata log | 32 million |
| `group-records` | Entries of the offsets topic | 35 million |
| `batches` | Record batches | 79 million |
| `storage-decoders`, `storage-files` | Checkpoints and WAL records; damaged WAL and segment files, with a restart | 123 million; 867,000 |
| `objects` | Object footers, chunks and keys, and manifest pages | Not counted |
| `broker-messages` | Transaction messages, forwarded group requests and compressed blocks | 27 million |
| `stored-objects` | Tail objects, footers with transactions, audit objects and snapshots of the stored data set | 4.2 million |

The hour ran on the product code of b2a9327a.

**Findings before it.** The last two fuzzers are new. Seed 19 of `broker-messages` showed that an empty transactional id raised an unchecked exception in the decoder;
it is now a refusal. An audit object whose outer checksum is valid and whose content is not raises an `IllegalArgumentException`, as a snapshot does; the fuzzer accepts that as a refusal.
