# A second hour of fuzzing, after the fixes of 0.2.0

**Problem.** Fixes changed several parsers after [the first hour](fuzzers.md). A comparison of the fuzzers with the changes since 5e2e89d8 also showed
code that no fuzzer reached:

| Not reached | New fuzzer |
|---|---|
| The records of a WAL frame behind valid checksums; `storage-files` stops at the checksum | `wal-frames` |
| Checkpoints of versions 1 and 2, producer snapshots of versions 1 to 3 and their rewriting, manifest pages of version 2, chunks of compacted objects | `stored-state` |
| What reads accepted batches: recompression, the comparison of retries, the block encoder and compaction | `stored-batches` |
| Ratis's list of voters; certificate subjects | `voter-file`; `subjects` |

**Result.** `scripts/fuzz 3600` on the product code of 84c7156e found no crash, hang, memory exhaustion or changed record. The hour is wall-clock time: the
19 fuzzers shared seven CPUs with other tests, at a low priority. `sasl` did not run.

| Name | Seeds | Name | Seeds |
|---|---|---|---|
| `frames` | 1,031 | `batches` | 27 million |
| `http` | 3.0 million | `stored-batches` | 20 million |
| `node-handshake` | 495,000 | `wal-frames` | 23 million |
| `replication` | 4,782 | `storage-decoders` | 69 million |
| `controller-wire` | 12 million | `storage-files` | 289,000 |
| `raft-wire` | 31 million | `objects` | Not counted |
| `broker-messages` | 9.4 million | `stored-objects` | 1.6 million |
| `metadata-snapshots` | 11 million | `stored-state` | 12 million |
| `group-records` | 11 million | `voter-file` | 86 million |
| `subjects` | 29 million | | |

**Limits.**

- `wal-frames` does not apply the records to a log, and `storage-decoders` only decodes them.
- A temporary counter showed that the first 42 seeds of `replication` decode each pull message at least 50 times, `WITNESSED_OFFSET` included, except `END` and `SYNC`.
- Raft log files, which Ratis parses, and the merging of a batch with several gzip members have no fuzzer.
- Later commits had no hour. They change fields of controller messages, and read the headers of stored batches to replace aborted ones for KafkaJS.
