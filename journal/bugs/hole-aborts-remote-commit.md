# With `remote.ack.enable`, a recovery aborted a part of a committed transaction

**Found by** the simulator, in one of 300 seeds, after the setting had become its usual one.

**How it showed.** Every disk was lost while neither a tail object nor a segment had a commit marker, but a later segment was complete in the bucket. The recovery kept that segment above a gap. Its footer no longer
listed the transaction as open, so the records counted as aborted, although the coordinator still had the commit.

**Cause.** A partition uploads several segments at a time, and so can get ahead of what the bucket has contiguously.

**Fix.** With the setting, a segment's upload starts only when the metadata shows every marker below it to be in the bucket, in segments or in tail objects. No hole can then hold one, unless an object is damaged.

**Rejected.** Leaving such a segment out of the recovery gives up a surviving copy.

**Test.** `TransactionIssuesTest.keepsACommitWhoseMarkerPrecedesAnUploadedSegment` fails without the fix.

**Cost.** While tail objects lag, a partition with transactions, or one that has just restarted, uploads one segment at a time. The metadata learns of them about a second late, which matters only for segments that close faster than they upload.
