# A missing object blocked writes or groups, without a remedy

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** After the loss of every broker disk, a partition without its newest object accepted no write, and a partition of `__consumer_offsets` without an older one loaded no group.
  `partition recover` found nothing to do, and DeleteRecords was refused.
- **Cause.** A leader needs the producer state in the last object, and a coordinator every object since its checkpoint. Both wait, which is right while the object may return. Nothing could end the wait.
- **Fix.** `partition discard --object-at` reads the object again, shows its offsets, and with `--accept-data-loss` records exactly those as a gap. That also serves for the placeholder of a restore. The entry stays in the
  chain, so no manifest page is rewritten; fetches, searches, compaction, `verify` and the scrubber pass over it. A leader takes the producer state from the previous object.
- **Test.** `MissingNewestObjectTest` and `MissingOffsetsObjectTest` were expected failures that tried DeleteRecords; they now use the command, and also require the other records. `DiscardedObjectTest` covers
  the first, the last and a paged object. `DiscardedObjectReadTest` and `TransactionGapTest` cover compaction, searches by time and transactions across such a gap.
  The tester's scripts know no such command, so copies that call it were run.
- **Cost.** One new command. The operator has to act.
- **What remains.** A lost manifest page can be given up only with DeleteRecords.
