# The epoch history of an idle partition grew with every leader change

- **Found by** the developers, from a heap histogram.
- **Cause.** Markers leave a log only with its segments, and an idle partition evicts none.
- **Fix.** A log keeps at most 64 markers at one offset: the oldest and the newest ones. Dropping every empty epoch was rejected, because each leader change would then make the followers truncate a committed marker.
- **Test.** `StorageIssuesTest.boundsTheEpochHistoryOfAnIdlePartition` failed before the fix.
- **Cost.** A follower that has missed more than 62 leader changes without a write truncates markers once, but no record.
- **What remains.** Whether this explains the growth of `LogPosition` objects that was seen was not checked.
