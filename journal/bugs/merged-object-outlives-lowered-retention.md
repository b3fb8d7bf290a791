# `compact,delete` kept records for about twice a lowered retention

- **Found by** an independent tester (a model) of the remote tier.
- **How it showed.** Objects were merged under a long retention, which was then lowered to 40 s. Records stayed for 71 s.
- **Cause.** A merged object expires with its newest record, and the limit on a merge was an eighth of the retention at that time.
- **Fix.** The limit is an eighth of the age of the newest record, rounded down to a power of two. An object that spans more than an eighth of a later retention has then already expired under it.
  At first, topics without a time limit were exempt, so the bug returned when they got one. Now the limit applies to every topic. Segments without a surviving record join the next one regardless of their age.
- **Tests.** `CompactionTest.expiresARecordOnTimeAfterTheRetentionIsLowered` and `expiresARecordOnTimeAfterARetentionIsFirstSet` failed before these fixes.
- **Cost.** Recent objects merge later: a partition keeps 8 to 16 objects for each doubling of the age, if that many segments have survivors. A pass and a full read need a footer and a GET for each.
- **What remains.** Objects that an earlier build has merged still expire with their newest record; the upload times of their parts are not stored.
