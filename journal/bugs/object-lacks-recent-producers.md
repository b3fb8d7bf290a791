# After the loss of every disk, a retry of a recent batch was stored twice

**Found by** an independent tester (a model) of client histories.

**How it showed.** More than 256 producers wrote to a small segment. After the loss of every replica, the retry of the first one's batch was stored again.

**Cause.** An object had the state of one batch for each 512 bytes of its segment, and at least 256, however recent the others were.

**Fix.** An object also has every batch that clients may still retry: those of the last 15 minutes, up to the unchanged maximum of 16,384. Merging the states of earlier objects was not built, because the missing
producers can be in the last segment itself.

**Test.** `ProducerStateIssuesTest.storesARetryOnceAfterTheLossOfEveryDisk` fails without the fix.

**Cost.** About 10 bytes in each object for each such batch, so at most 160 KB. Append times have a precision of a 64th of `producer.id.expiration.ms`, so by default an object can include the last three hours.

**What remains.** The state is still bounded. A partition without any object has [its own fix](deletion-removes-producer-state.md).
