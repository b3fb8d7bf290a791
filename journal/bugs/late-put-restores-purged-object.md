# A late PUT put a purged segment back

- **Found by** an independent tester (a model) of the remote tier.
- **How it showed.** A segment's PUT timed out, its retry was committed, and the topic was purged. Then the first PUT landed, and the object was still there 130 s later.
- **Cause.** The retry used the same key, and the controller repeats a deletion only for aborted keys.
- **Fix.** After a timeout the key is abandoned, and the segment is uploaded under a new one. While the circuit breaker is open, that waits until a PUT succeeds, so an outage does not use up keys.
  The first version always waited for that success, and so sent objects once more on a slow store; the tester's script for a store of 1 MB/s then failed.
- **Test.** `LatePutScenariosTest` failed before the fix. `UploadTest.keepsTheBytesOfAnObjectWhenADuplicatePutArrivesLate` required the late PUT under the committed key, and now under an aborted one.
- **Cost.** An aborted key in the deletion queue for 6 hours after each timeout. After an outage with timeouts, objects of up to 8 MiB that were in flight are sent twice.
- **What remains.** The repair of an object has to keep its key. A PUT that the store applies late after an error response or a reset connection is not covered: abandoning a key for each such error would fill the deletion queue.
- **A failed attempt** abandoned the key after those errors too. `LatePutScenariosTest.deletesAPurgedSegmentThatAFailedPutHasRestored` then passed, but `UploadTest.drainsALongBacklogWithoutRepeatingFinishedUploads` failed:
  19 of 2,000 objects were written twice. From the code, each failed PUT would also keep a key in every broker's metadata for 6 hours, without a bound while a store fails a share of its calls. It was undone.
  No number of repeated deletions covers a PUT that is delayed beyond the last of them.
- **The second fix** replaced the first. A failed PUT of any kind keeps its key and gets a [deferred deletion](../deletion-queue.md#deferred-deletions), so nothing is uploaded twice. Both tests of `LatePutScenariosTest` pass.
  `UploadTest.keepsTheBytesOfAnObjectWhenADuplicatePutArrivesLate` requires the late PUT under the committed key again, and that entry.
