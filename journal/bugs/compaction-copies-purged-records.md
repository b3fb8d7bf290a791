# Compaction copied purged records into new objects

**Found by** an independent tester (a model) of the remote tier.

**How it showed.** After DeleteRecords inside a segment and a purge, the next pass wrote 100 of 100 purged values into a new object.

**Cause.** `CompactedContent.copyRecords` skipped only the marked records.

**Fix.** It also skips those below the retained start offset. Hidden records that can be undeleted stay.

**Test.** `CompactionTest.omitsPurgedRecordsFromARewrittenObject` failed before the fix.

**Cost.** The batches below that offset are decompressed once more.

**What remains.** As documented, purged records stay in an object that they share with visible ones until it is rewritten or deleted.
