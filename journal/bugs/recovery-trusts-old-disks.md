# After a restore, a recovery served a replaced record although old or unknown disks hid its successor

- **Found by** a developer (a model), as a remainder of [an earlier fix](recovery-serves-replaced-records.md).
- **How it showed.** In a store outage, a leader stopped with an unreplicated record, and a consumer read its successor's record at that offset. The controllers were then lost. Of the successor's ISR, one disk was lost and
  the other returned as an old copy, or belonged to a broker that the snapshot lacked. The recovery served the first record at that offset.
- **Cause.** A log was cut at its stored high watermark only if `min.insync.replicas` disks counted as missing. An old copy counts as present, and an unknown broker is not counted.
- **Fix.** With `remote.ack.enable`, the cut is always the default. It loses no acknowledged record, because the sealed tail objects extend the log to the last of them.
- **Test.** `ReplacedRecordTest.servesNoReplacedRecordWithOneOldAndOneLostDisk` and `servesNoReplacedRecordAfterTheLossOfAnUnknownBroker` fail without the fix.
  `keepsAnAcknowledgedRecordAboveEveryStoredHighWatermark` covers the common case. The simulator's check now allows the cut for such topics too, still only if a disk really holds a replaced record.
- **Cost.** Records of the last 40 ms that the bucket lacks, such as those of `acks=1`, are only exportable unless the operator adds `--keep-unproven`. That includes acknowledged ones if the setting was switched off after the snapshot.
- **What remains.** Without the setting, only the disks have the last acknowledged records. The surviving data is then the same whether the log's end was acknowledged or replaced, so either default is wrong in one of the
  two histories. If every replica returns, no recovery runs, which is [another bug](read-offset-is-reused-after-restore.md).
