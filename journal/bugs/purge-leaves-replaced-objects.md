# A purge leaves the objects that were replaced after a restore (open)

- **Found by** an independent tester (a model) of the fix for [a damaged segment at a restore](recovery-deletes-copies-of-damaged-segment.md). It is a regression of that fix.
- **How it shows.** After such a restore, the topic is deleted and purged. The damaged object and its successors stay in the bucket, where `verify` lists them as unknown. After a second restore and a recovery, a topic `restored-TOPIC_ID` served 300 of the purged records.
- **Cause.** A new upload replaces a detached segment, whose entry is then dropped without a deletion.
- **Why the fix stays.** Without it, a recovery deleted the last intact copies of acknowledged records. No fix was attempted here: it would delete objects while a restored cluster must delete none.
- **Test.** `DamagedSegmentRestoreTest.purgesTheReplacedObjects` is expected to fail.
