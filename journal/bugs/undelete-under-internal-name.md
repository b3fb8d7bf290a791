# An undelete could take the name of the offsets topic

- **Found by:** an independent tester (a model) of the coordinators.
- **How it showed:** `topic undelete --as __consumer_offsets` disabled all groups.
- **Cause:** Only a name in use was refused.
- **Fix:** An internal name gets `INVALID_TOPIC_EXCEPTION`.
- **Test:** `PendingDeletionTest.refusesToUndeleteUnderAnInternalName`, which failed without the fix. The tester's script has not been rerun.
- **Cost:** None.
