# A record that was read was lost with every disk, although the store worked

**Found by** `DefaultSettingsHistoryTest` in CI.

**How it showed.** With the default settings and sporadic store errors, every broker disk was erased. In five partitions, clients had seen 3 to 20 offsets above the start of the recovery's gap. No acknowledged record was among them.
The manual allowed that only during a store outage.

**Cause.** A record became readable when [either](read-offset-is-reused.md) the bucket had it or the metadata log had its offset. The two raced also on a working store. The periodic report of the high watermark
won whenever it fell within a PUT or its retry, and the metadata log does not hold the record. The test had passed before because few erasures fall between such a report and the end of the PUT.
CI's node logs were not available. The script of an independent tester (a model) shows this sequence on real processes: five records that were read during failing PUTs were lost before the fix, and none was served after it.

**Fix.** The metadata log suffices only while the partition's oldest commit has been missing from the bucket for 5 s, the time after which writes are refused. Offsets that the metadata shows to be stored need no wait, so a new leader serves them also in an outage.

**Rejected.** Excusing read records in the checker, and the bucket as the only witness, which [stops live consumers and ListOffsets](read-offset-is-reused-after-restore.md) for every whole outage.

**Test.** `WitnessedReadTest.losesNoRecordThatWasReadWhileItsPutWasRetried` and `listsNoOffsetWhileItsPutIsRetried` fail without the fix. `wakesAFetchWithinASecondInAStoreOutage` now measures its second after the first 5.5 s of the outage.

**Cost.** At the start of a store outage, live consumers and ListOffsets wait about 5 s instead of under 1 s. On a slow store, and after a change of leader, they wait for the upload as producers do, for at most that long.
On a healthy store, the p99 of the gateway workload at 3,000 records/s was 175 (173 to 182) ms on 79e0928c and 175 (167 to 182) ms on 7eac80d3, in three alternating runs of 8 s.

**What remains.** A record that was read while the upload was overdue can be lost with every disk, in a reported gap. `losesNoRecordThatWasReadInAStoreOutage` is expected to fail.
