# An undelete let the restored records expire at once

- **Found by:** an independent tester (a model) of the operator's tools.
- **How it showed:** A topic that was undeleted after more than its `retention.ms` had no records.
- **Cause:** Expiry paused only while the topic was deleted.
- **Fix:** `retention.ms` stays suspended for as long as the topic was deleted, unless the retention is lowered.
- **Test:** `PendingDeletionTest.suspendsExpiryAfterAnUndeleteForAsLongAsTheTopicWasDeleted`, which failed without the fix. The tester's script has not been rerun.
- **Cost:** Records stay longer.
