# A replica without its segment files joined the ISR, and was elected

- **Found by** an independent tester (a model) of replication.
- **How it showed.** A follower started with its checkpoint but without its segment files. It was in the ISR and `status` was healthy. After its election it served 0 of 100 records.
- **Cause.** The start trusts the checkpoint, nothing reads a follower's files, and known damage did not keep a follower out of the ISR either.
- **Fix.** Before its first role, a replica reads the first and the last batch of each segment that is not uploaded. Its subscription says whether such a segment is damaged, and the leader admits
  only a later subscription without damage. Among equally long logs, an election prefers an intact one.
  A check of the files' existence was rejected: the replay of the WAL creates a missing file again, with a hole at its start.
- **Test.** `DamagedReplicaTest.admitsNoReplicaWithAMissingOrShortSegmentFile` failed in both variants before the fix. The preference in elections has no test of its own.
- **Cost.** Two reads for each such segment at a start, before the replica leads or follows. The duration with a large backlog is not measured.
- **What remains.** Damage in the middle of a file is found only by a read, an upload or the scrubber.
