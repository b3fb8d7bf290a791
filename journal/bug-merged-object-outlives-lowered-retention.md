# `compact,delete` kept records for about twice a lowered retention

- **Found by** an independent tester (a model) of the remote tier.
- **How it showed.** Objects were merged under a long retention, which was then lowered to 40 s. Records stayed for 71 s.
- **Cause.** A merged object expires with its newest record, and the limit on a merge was an eighth of the retention at that time.
- **Fix.** The limit is an eighth of the age of the newest record, rounded down to a power of two. An object that spans more than an eighth of a later retention has then already expired under it.
- **Test.** `CompactionTest.expiresARecordOnTimeAfterTheRetentionIsLowered` failed before the fix.
- **Cost.** Recent objects merge later: a partition keeps 8 to 16 objects for each doubling of the age, if it has that many segments.
- **What remains.** Objects that were merged without any time limit, or by an earlier release, still expire with their newest record.
