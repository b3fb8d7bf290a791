# After a restore, a broker that missed a purge kept the records

- **Found by** independent testers (models) of the operator's tools and of the guards.
- **How it showed.** A broker was stopped from before a restore until after the purge of a topic. Its segment file was still there 45 s after its start.
- **Cause.** A log of an earlier generation is kept while the metadata lacks its partition, because the snapshot may be older than the topic. Nothing ended that wait.
- **Fix.** The log is deleted if the restored metadata has had its topic and no longer has it.
- **Test.** `PurgeAfterRestoreTest` failed before the fix.
- **Cost.** None.
- **What remains.** A topic that was purged before the restored snapshot has [its own fix](purge-precedes-restored-snapshot.md).
