# After a deletion of every object and the loss of every disk, a retry was stored twice

**Found by** the simulator, in about 1 of 50,000 seeds, and later in the seeds of the regular test run.

**How it showed.** Retention or DeleteRecords removed the last object of a partition. Every replica was then lost, and after the recovery the retry of a deleted batch was stored again.

**Cause.** A log that resumes from the bucket takes its producer state from the last object. Without one it had none. The checker excused that, except when the recovery had replayed tail objects into a new segment.

**Fix.** A request that deletes up to the end of the last object carries the state of the newest 256 batches, if any is recent, and the metadata keeps it in the same entry (`SavedProducers`). It is the state at the new
log start offset, so it also serves after uploads or skips below that offset; the reader cuts it at the remote end offset, or at the start of a gap. A segment that ends above it removes it.

**Rejected.** State with every segment commit needs no special case, but adds over a kilobyte to each partition in every snapshot. An error for each possible retry makes the Java client send the batch again in a new epoch.

**Test.** `ProducerStateIssuesTest.storesNoDeletedBatchAgainAfterTheLossOfEveryDisk` fails without the fix. Two more tests cover retention with a replay, and a deleted batch that is lost in a gap. The simulator's exemption is removed.

**Cost.** A few kilobytes of metadata at most for each partition whose objects were all deleted within hours of a write, until its next segment.

**What remains.** The state of older batches, and that of an object which the operator has given up, is lost. Such a retry is reported as a possible duplicate.
No further attempt was made. Any bounded state forgets some batch, whose retry then equals, byte for byte, a batch that never arrived. Accepting both stores a duplicate, and refusing both has the effect that is described above.
A higher bound only moves the limit.
