# An unreadable newest segment made a recovery drop intact tail objects

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** After a lost site, `restore` could not read the footer of a partition's newest segment, which its snapshot lacked. Intact tail objects had all 200 acknowledged records. The recovery reported nothing in the bucket,
  exited with 0, and left none of them readable or exportable.
- **Cause.** A stream stopped listing an extent as soon as the metadata had its segment, although no snapshot had it yet. The recovery then ignored the later extents, because they did not continue the chain.
  [An earlier fix](recovery-drops-tail-above-hole.md) covered only a hole below a readable segment.
- **Fix.** A stream lists such an extent for two more minutes, twice the longest pause between snapshots, so the recovery replays the segment's records. If a hole remains, it counts as an unreadable tail object:
  the preview names it, the recovery stops, and `--skip-unreadable` keeps the later records for `partition export`.
  Serving them above a gap was rejected, from the code: without a segment's footer, an abort marker in the hole is unknown, and the producer's next commit would expose the aborted records.
- **Test.** The first two tests of `LostNewestSegmentTest` fail without the fix. `SimulatedTailTest.replaysTheTailObjectsAboveAHoleInTheSegments` removes tail objects that their stream now still lists, so its operator adds `--skip-unreadable`; it expects the same gaps.
- **Cost.** One entry in each tail object for each partition that has become idle in the last two minutes.
- **A second fix.** After two minutes without a snapshot, the stream no longer lists the segment's records, although its objects have them. A replay now also searches a stream below the extents that it lists.
  `replaysTheRecordsOfTheSegmentAfterALongSnapshotOutage` failed before.
- **What remains.** If that stream has no later record of the partition, nothing tells the recovery of the lost segment. The broker would have to list an extent until it knows that a snapshot has the segment, and no message tells it that.
- **Expected to fail.** `LostNewestSegmentTest.replaysTheLostSegmentOfAnIdlePartitionAfterALongSnapshotOutage`.
