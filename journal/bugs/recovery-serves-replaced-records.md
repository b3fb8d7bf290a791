# After a restore, the default recovery served other records at offsets that had been read

- **Found by** the developers, as a documented limit; an independent tester (a model) of the operator's tools showed it on real processes.
- **How it showed.** A leader stopped with 50 uncommitted records. Its successors replaced them, and then lost their disks together with the controllers. After the recovery, 50 of 150 offsets
  that a consumer had read had another record. The preview also ignored `--proven-only`.
- **Cause.** The restored metadata lacks the later election, and the log was cut at its stored high watermark only on request.
- **Fix.** The cut is the default whenever `min.insync.replicas` of the restored cluster's disks are missing, since a later leader commits nothing before that many disks have its epoch marker.
  `--keep-unproven` overrides it, and the preview shows the gap for the given options.
  Cutting always was rejected: after the loss of the controllers and one disk, it would put acknowledged records into the gap although the other disks exclude a later leader.
- **Test.** `RestoreIssuesTest.servesNoOtherRecordAtAnOffsetThatWasRead` failed before the fix. The simulator's check allows the cut only if a disk really holds a replaced record; otherwise its operator adds `--keep-unproven`.
  For a while it trusted the product's own count of missing disks, so that a wrong count would have passed.
- **Cost.** With that many missing disks, the records of the last 20 to 40 ms before the crash are only exportable by default, also acknowledged ones, unless a tail object has them.
  In `SurvivingDiskTest.recoveryKeepsTheOnlyLogThatSurvivesARestore` that was 56 of 1,000 records, so the test now gives `--keep-unproven`.
- **What remains.** The count misses a disk that returns as an old copy, and a lost broker that neither the snapshot nor any surviving disk knows. `--proven-only` covers both, and is [the default with `remote.ack.enable`](recovery-trusts-old-disks.md).
