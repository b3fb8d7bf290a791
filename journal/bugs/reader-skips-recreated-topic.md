# A reader's consumer skipped the first records of a re-created topic

- **Found by** an independent tester (a model) of clients and connectors.
- **How it showed.** Java and librdkafka consumers of a reader were at offset 100 when the topic was deleted and created again. They delivered 50 of its 150 records, without an error.
- **Cause.** A reader let every position above its uploaded records wait, since the brokers may have that offset.
- **Fix.** For a position that is also above the committed offset in the metadata, `ReaderPositionCheck` requests the leader's [log end offset](reader-refuses-uncommitted-position.md), and a higher position is out of range. Such a fetch keeps no session, so the check is repeated until it has a result.
  The first version made the leader upload its open segment, which `servesOnlyUploadedRecordsAndLetsLaterPositionsWait` showed.
- **Rejected.** Deciding by the metadata alone: its committed offset is only a lower bound, and a wrong `OFFSET_OUT_OF_RANGE` also makes consumers skip records.
- **Tests.** `ReaderTest.deliversTheFirstRecordsOfARecreatedTopicToAnOpenConsumer` and `validatesAPositionWhenItsPartitionHasALeaderAgain` failed without the check. The tester's script now delivers all 150 records.
- **Cost.** Each fetch with such a position waits for the leader, for at most 2 s.
- **What remained.** A position that the new topic had reached before the next fetch was not recognized, until [offsets continued](../name-reuse.md) above those of the predecessor.
