# After a restore with old disks, an offset that was read in a store outage is used again (open)

**Found by** an independent tester (a model) of the core.

**How it shows.** With `remote.ack.enable`, a consumer reads an unacknowledged record during a store outage. The controllers' disks are then lost, and every broker returns with a disk from before the outage. After the `restore`,
another record gets that offset without a gap. The Java consumer reports a truncation.

**Cause.** Only the metadata log had [witnessed](read-offset-is-reused.md) the offset, and the restore's snapshot precedes the outage.

If a former leader returns with its own unreplicated record at that offset, it is elected with it. Steps of transactions that only the metadata log had witnessed are undone in the same way.

**Why no fix keeps the other guarantees.** Compare two histories. In the first, the cluster loses power and its controllers' disks at time T. In the second, the store fails at T, a consumer then reads a new record,
the controllers' disks are lost, and the brokers return with copies from T. The bucket and every disk are equal, so the restored cluster acts alike in both. It therefore either skips offsets in the first history too, or
must not have served the record in the second, or reuses its offset.

**Attempts.** Both alternatives were built, run against the simulator's scripted tests, and undone.

| Change | Result |
|---|---|
| Only the bucket is a witness (`TailCursor.updateWitnessedOffset` ignores the metadata log) | The record is not served, so nothing that was read is replaced. But both cases of `WitnessedReadTest.wakesAFetchWithinASecondInAStoreOutage` fail: in every store outage, consumers get no new record, also none that `acks=1` has acknowledged. From the code, the latest offset would be unavailable for as long |
| No replica of such a topic is eligible after a restore (`Restoration.restoreState`), so each partition needs a recovery | The expected failure passes. But every restore then reports a lost tail in every partition, also with intact disks. `RestoreIssuesTest.servesAnObjectThatIsPutBackAfterARestore` and `skipsNoMissingObjectInASearchByTime` fail, because the recovery also gives up an object that is missing only for a while |

Each exchanges a guarantee for a single fault against one for three simultaneous faults, and for records that were never acknowledged with `acks=all`.

**Test.** `WitnessedReadTest.reusesNoOffsetThatOnlyTheLostMetadataHadWitnessed` is expected to fail.
