# A stopped broker kept a topic that was purged before the snapshot of a restore

- **Found by** a developer (a model), as a remainder of [an earlier fix](purged-topic-stays-after-restore.md).
- **How it showed.** A broker was stopped during a purge, and started only after a later restore. It kept the topic's log for good.
- **Cause.** The snapshot had no trace of the topic, so the broker took it for one that was created after the snapshot.
- **Fix.** The broker's `assignments` file decides. If it is later than the restored metadata, the broker's registration adds its topics; otherwise that metadata has had them.
  So a topic that the file assigns to the broker, and that the first image lacks, was removed, and its log is deleted.
- **Test.** `RestoreIssuesTest.erasesATopicThatWasPurgedBeforeTheSnapshot` was an expected failure.
- **Cost.** None.
- **What remains.** The log is kept, with a warning, if that file is damaged, or if the broker is killed after it has replaced the file and before it has deleted the log.
