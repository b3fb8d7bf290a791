# Offsets of a name that is used again

**Problem.** Clients keep positions by topic name. If a re-created topic passed the position of a running consumer before its next fetch, the consumer skipped the records below it, without an error.
Independent testers (models) found this several times, and each fix covered one kind of client: [higher leader epochs](bugs/librdkafka-keeps-leader-of-deleted-topic.md) need a client that uses them and a predecessor that is not purged,
and [the reader's check](bugs/reader-skips-recreated-topic.md) needs a position above the end. The cause is that a name and an offset stood for two records.

## Options

They were compared by reasoning; only the last was built.

| Option | Consumer with an old position | Why not |
|---|---|---|
| Keep only the leader epochs of purged topics | Java and recent librdkafka reset it on brokers; readers and KafkaJS still skip | Covers only some clients |
| Start above the predecessor; lower offsets are out of range | Resets by `auto.offset.reset` | The default of Java and librdkafka is `latest`, which skips the records written before the reset. `seek(0)` would do the same |
| Start with a gap from offset 0 | Continues at the first record | Reports, transactions and recoveries take a gap for lost or superseded records, and a recovery turns the second kind into the first |
| **Start above the predecessor, and serve lower offsets from the first one** | Continues at the first record | Chosen |

## Decisions

- **Where to start.** At the highest offset ceiling of the predecessors' partitions. The metadata does not know a log's end, and a leader that is cut off can write up to its reservation. One value for each name also covers partitions that are added later.
- **Purged and renamed topics** leave a `RetiredName` with that offset and their next leader epoch. The last 10,000 are kept. A common floor for the evicted names would make names that were never used start above 0.
- **The new partition** looks like one whose records have all expired, with `resetEpoch` set as after a recovery, so its empty replicas count as complete. `RemoteLog.firstOffset` tells it from a partition that has lost records to retention, where a lower offset stays out of range.
- **Producer state.** A log that is reset above offset 0 without a snapshot takes its producers for lost. It would have accepted any first sequence and raised the alert for duplicates, so the first reset gets an explicit empty snapshot.
- **A restore** keeps the retired names. If its snapshot lacks the new topic, the brokers' assignment files have the first offsets. Without such a file, a recovery reports the offsets below as a gap.

## Costs and remainder

- The new topic does not start at 0, and a lag that is computed from an old position is too high until the consumer's next fetch. A stateful job, such as Kafka Streams with a re-created changelog, gets no error that makes it discard its local state.
- An undelete cannot move the offsets of existing records, so a position from another topic of that name can still be misread. Refusing such an undelete would prevent the main use: undoing a deletion after a client has created the topic again.
  In that case the position is now above the undeleted topic's end, so it is out of range. `ReaderPositionCheck` stays for that.

**Tests.** `RecreatedTopicClientsTest` (six stock clients), `NameReuseTest`, `RecreatedTopicTest` and `ReaderTest.deliversTheFirstRecordOfARecreatedTopicThatHasPassedThePosition`. The last two were expected failures, and no longer use `auto.offset.reset=earliest`.

In three seeds of 13, the random simulator purges a predecessor first, so that its topics begin at offset 2^24. Its checks of retention and of holds at first took the adoption of a first offset after a restore for a removal;
no record lies below that offset. With a predecessor in every seed, 300 seeds passed, and 249 of 250 with a restore; the last one was that check of holds.
