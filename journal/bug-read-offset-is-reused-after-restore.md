# After a restore with old disks, an offset that was read in a store outage is used again (open)

**Found by** an independent tester (a model) of the core.

**How it shows.** With `remote.ack.enable`, a consumer reads an unacknowledged record during a store outage. The controllers' disks are then lost, and every broker returns with a disk from before the outage. After the `restore`,
another record gets that offset without a gap. The Java consumer reports a truncation.

**Cause.** Only the metadata log had [witnessed](bug-read-offset-is-reused.md) the offset, and the restore's snapshot precedes the outage.

**Why it is not fixed.** No fix was built. The bucket and every disk equal those of a cluster that lost its controllers before the write, so no election can tell the two apart. One remedy is a gap in every partition after each restore, which
reports a loss that did not happen and aborts open transactions. The other is to serve nothing new without the store. Then a leader that starts in an outage also withholds acknowledged records, because only the bucket proves the last of them,
and ListOffsets waits for the whole outage.

**Test.** `WitnessedReadTest.reusesNoOffsetThatOnlyTheLostMetadataHadWitnessed` is expected to fail.
