# Fuzzing the new formats of 0.3.0

**Problem.** No fuzzer reached the metadata increments, version 2 of the tail index, the records of links or what a link reads: `stored-objects` mutates the data set of 0.2.0, and the other fuzzers' clusters have no link.

**Result.** Five new fuzzers each ran for 20 minutes of wall-clock time after their finds were fixed. Up to five shared two CPUs with other tests, at a low priority.

| Name | Seeds | Finds |
|---|---|---|
| `metadata-increments` | Not recorded | An entry that contradicts the image, behind valid checksums, ended a `restore` with an `IllegalStateException` that named no object. It is now reported as damage, with both keys |
| `link-records` | Not recorded | None |
| `tail-indexes` | 69 million | None |
| `link-options` | 59 million | None: Kafka's parser, whose errors quote their input, accepted every login that the validation accepted |
| `link-batches` | 147 million | [Three kinds of invalid batch](bugs/invalid-source-batch.md). Its first long run exhausted the heap within a minute |

**Limits.**

- `link-records` decodes requests and snapshots, and runs no decision on them.
- `link-options` mutates only `sasl.jaas.config`; key stores go to the JDK's parsers.
- `link-batches` has no zstd batch, and does not correct the checksums of the formats 0 and 1. It counts any unchecked exception as a refusal, as the link does, so it finds only errors, hangs and invalid output.
