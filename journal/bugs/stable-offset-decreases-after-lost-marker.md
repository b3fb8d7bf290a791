# The latest offset for `read_committed` decreased after the loss of every disk

**Found by** an independent tester (a model) of the core.

**How it showed.** A transaction committed while its partition's leader could not write tail objects. ListOffsets answered 7, every broker disk was erased, and for about 0.2 s after the recovery it answered 0. The transaction stayed committed.

**Cause.** The answer depended on a marker that the bucket lacked, so the recovery reopened the transaction until the coordinator had written the marker again.
The answer [did not wait for the bucket](read-record-is-lost-on-working-store.md) once the metadata log had its offset. With another transaction open, it did not wait for the markers above that offset at all.

**Fix.** The answer waits for the high watermark of the time of the request, as that for `read_uncommitted` does.

**Test.** `StableOffsetLossTest.listsNoStableOffsetWhileThePutOfItsMarkerIsRetried` fails without the fix.

**Cost.** With an open transaction, the query takes up to two PUTs longer, and 5 s at the start of a store outage.

**What remains.** Once the upload is overdue by 5 s, the metadata log suffices again. `keepsTheStableOffsetAfterTheLossOfAnOverdueMarker` is expected to fail.
