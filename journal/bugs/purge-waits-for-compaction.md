# A purge did not return while a compacted topic was written

**Found by** an independent tester (a model) of the remote tier: the command ended at its timeout with "2 object deletions are queued".

**Cause.** It waited for every queued deletion that starts below the purged offset, and each compaction pass queued another.

**Fix.** It ignores replacements by compaction and paging that were queued after the purge. Later expiries still count, since hidden records that were only local are uploaded and then deleted.

**Test.** `CompactedPurgeTest`. **Cost.** None.
