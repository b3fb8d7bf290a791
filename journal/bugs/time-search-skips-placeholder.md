# After a restore, a search and a hold by time skipped a missing object

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** A partition's newest object was missing during a restore. A search for the time of offset 100 answered 200, a hold from that time started at 200, and DeleteRecords then removed the offsets 100 to 199.
- **Cause.** The placeholder had a guessed highest timestamp: -1, or one below that of the next segment.
- **Fix.** A placeholder has the highest possible timestamp, so a search that reaches it waits for the object or for `partition discard`.
- **Test.** `RestoreIssuesTest.skipsNoMissingObjectInASearchByTime` failed before the fix.
- **Cost.** While the object is missing, a search for a later record waits too, unless the leader knows that all earlier timestamps are lower.
- **What remains.** A placeholder that an earlier release has committed keeps its guess.
