# An independent check of the write path and of rolling upgrades

An independent tester (a model), who had written neither, read [reads above the stored end](reads-above-the-stored-end.md), the [pipelined stream](pipelined-tail-stream.md), [pacing and coalesced commits](reply-pacing.md),
[feature levels](feature-levels.md) and links for ways to break a promise, and tried the likeliest. All runs had 3 to 9 CPUs of a 32-core machine that other tests oversubscribed, so their times are no latency figures.

## What was tried

| Promise | Combined with | Result |
|---|---|---|
| No listed offset is used again | DeleteRecords beyond the margin, old disks and a restore | [Broken, and fixed](bugs/deletion-passes-the-margin.md) |
| No offset has two records | A promotion that a restore undoes | [Broken, and fixed](bugs/restore-undoes-promotion.md) |
| The previous release refuses a finalized directory | A leader that removes itself | [Broken, and fixed](bugs/identity-loses-its-level.md) |
| Consumers continue after a record that they have read is lost | Group members of Java 4.4 and 3.9, confluent-kafka, kcat, KafkaJS, kafka-python and Sarama | Holds; now `LostReadTest` |
| Clients, Streams and Flink pass a skip | `OffsetSkipTest` | Holds |
| A graceful stop skips nothing | Topics that are empty, re-created, deleted or purged; an earlier skip or gap; a second stop; an ISR of one | Holds in 15 simulated cases |
| A link keeps every offset | Holes of 2^25 and 2^33 offsets, a crash, the loss of every disk | Holds; now `LinkFaultsTest` |
| One slow PUT delays few records | 1% and 5% of the store's calls delayed by 1 s, at 2,000 records/s | 0.0% of the acknowledgements took over 200 ms. After a 30 s outage, latency was normal in 3 s |
| Commits do not starve heartbeats | librdkafka, a commit for each record, a 100 ms store, brokers of 1 GiB, 150 s | Holds at 1,000 commits/s, of which the slowest took 207 ms. **Not at 10,000:** 7,547 completed per second, and the queue had reached 37 s of the session's 45. It is the known issue `commit-backlog` |

## Suspicions that were no bugs of Tierlog

- **"Cannot set a new position"** from a KIP-848 consumer. Its `poll` does not wait for the event in which the background thread validates positions after a leader change. A test forces that order, and the recorder now seeks back after the exception.
  **Wrong guess:** a killed leader alone does not cause it, because the client validates nothing without a leader.
- **Fenced transactional producers in a roll.** A repeated roll had five. Each had had no commit for 5.2 to 8.9 s, and its coordinator logged the abort at the timeout of 5 s. The load average was 115.
- **Simulator failures with topics that begin at 2^24** were errors of its [checks](name-reuse.md).

## Checks that had become loose

None of the stricter checks has found a bug. The check of skips was at first too strict: in seed 2633, a running replica outside the eligible ones won among two restarted ones.

| Check | It accepted | Now |
|---|---|---|
| `CommitCheck` | Any older commit, if disks were lost after the newer one was sent | Only if they were lost after it was fetched, and before a later commit of the group was acknowledged. OffsetFetch may still return a commit that the bucket lacks, as the manual says |
| The simulator's skips | One after any election | Only up to a target that an election among restarted replicas has set |
| `RecordingClients` | Any jump below the last target | A jump to that target, or one of nearly a whole margin |
| `SurvivingCopies` | The loss of every object above an absent key | Sections there that continue their partition must be recovered |
| `HistoryRecorder.waitForNewRead` | A timeout, silently | It fails |

## Histories

Default settings, four brokers, two readers, 3,000 records/s, and `history.slowPuts`. The first had three rounds of 14 faults: erased and rolled-back disks, alone and all at once, restores, store outages, kills, pauses and moves.
It ran before the fixes and the stricter checks above. The second had those, and one round of nine faults, eight of them losses of several disks. The third added a killed controller, and had the metadata increments,
the upload scheduler and the replay in one pass. No history of 20 minutes has run with those three changes.

| | First | Second | Third |
|---|---|---|---|
| Load | 1,351 s | 430 s | 504 s |
| Records acknowledged with `acks=all` | 3,353,034 | 1,081,744 | 1,254,229 |
| Acknowledged offset commits; committed transactions | 29,989; 542 | 8,156; 110 | 22,346; 220 |
| Skips; gaps | 201; 241 | 64; 89 | 64; 89 |
| Records lost in skips, all unacknowledged with `acks=all` and never returned by `read_committed` | 26,036 | 22,032 | 3,425 |
| Lost acknowledged records or commits, offsets with two records, lost `read_committed` records | 0 | 0 | 0 |
| Stalls above 90 s | 31; the longest 125 s | 0 | 8; the longest 94 s |

**The first history therefore failed its check of progress.** The stall that was examined spanned four outages of all brokers in two minutes. A member had ended during one, and each new coordinator started its session timeout again.
That is the known issue `group-stall`, whose cause had been unknown.

**So did the third.** Seven of its stalls spanned one recovery after the loss of every disk, whose steps came 34, 11 and 36 s apart. A PUT of a write check timed out after 15 s in that time, because the proxy held it.
Seals and write checks are probably delayed by each such PUT, since only tail objects are hedged; that was not confirmed. The eighth, of a group on readers after a restore, was not examined. Neither failed history reached its final `verify`.

## Review of the changed checks

A reviewer (a model) who wrote none of them read every change to an existing test since commit 3682b88a. No check of data loss is weaker, but these six were. None of the tightened checks has found a bug.

| Check | It could hide | Now |
|---|---|---|
| `ErrorCheck` accepted the Java consumer's position race with any group protocol, and without a leader change | The same exception, caused by a broker | Only with `group.protocol=consumer`, within 15 s of a change that the epochs of the read records show |
| `DeletionCheck`, `RetentionCheck` and `InvariantChecker` took a partition's first offset from the product | A first offset that is wrongly raised above held records | `FirstOffsetCheck` requires 0 under a new name, and no later change except to 0 and back after a restore. `PlantedFaultTest` raises one |
| `KnownIssueFixture` repeated a change of settings up to ten times | A change that healthy brokers drop | One request, through an active broker |
| `BucketJobsTest` ignored the loader's list of damaged objects | A damaged metadata object that has a second copy | The list must be empty |
| `BucketMetadataTest` required one loadable image instead of two verified snapshots | A change that counts as published with one copy | The controllers stop at the confirmation, and the change must load without any one object |
| `LongTailReplayTest` had no case for indexes that exceed the memory | Unbounded memory in a replay | While the first GET of a stream is held, the downloads must fit the memory, which the stream exceeds |
