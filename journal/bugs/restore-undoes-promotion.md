# A restore undid a promotion after consumers had read ahead

**Found by** an independent tester (a model) of links, from the code.

**How it showed.** In the simulator, a topic was promoted, or its link deleted, while the bucket refused the metadata. A consumer then read a record before the bucket had it. After a rollback of every disk and a `restore`,
the topic followed its source again, so the election skipped nothing. After a second promotion, another record got the offset that had been read. With the promotion in the bucket, the offset was skipped.

**Cause.** Leaders began to read ahead when they applied the promotion. Only the command waited for the bucket.

**Fix.** The end of following makes a leader wait until the bucket has its metadata, as a switch to `remote.ack.enable` does. Reads above the stored end and acknowledgements wait for that.

**Test.** `LinkFaultsTest.reusesNoOffsetThatWasReadAfterARestoreUndoesThePromotion` fails without the fix.
