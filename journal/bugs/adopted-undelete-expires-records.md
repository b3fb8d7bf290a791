# An undelete that a restore adopted let the records expire at once

- **Found by** an independent tester (a model) of the fixes.
- **How it showed.** A topic had been deleted for longer than its `retention.ms`, and was undeleted during a store outage. After a restore the brokers supplied the undelete, and all 100 records expired.
- **Cause.** Only the request suspended the retention for the time of the deletion; the adoption did not.
- **Fix.** The step that both share does.
- **Test.** `RestoredTopicNameTest.suspendsTheRetentionOfAnAdoptedUndelete` failed before the fix.
- **Cost.** None.
