# A raised retention removed records that could be undeleted

- **Found by:** an independent tester (a model) of the guards.
- **How it showed:** After a change from `retention.ms` to `retention.bytes`, hidden records expired under the old time limit.
- **Cause:** `RetentionCheck` took an expiry for routine if the previous limits alone allowed it.
- **Fix:** It uses the limits that an undelete would restore.
- **Test:** `PendingDeletionTest.removesNothingUnderARetentionThatWasRaised`, which failed without the fix. The tester's script has not been rerun.
- **Cost:** None.
