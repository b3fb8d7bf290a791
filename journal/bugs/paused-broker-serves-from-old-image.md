# A broker served from its old image after a long pause

- **Found by:** an independent tester (a model) of the coordinators (the long pause is a variant from the review of its fix).
- **How it showed:** A sole replica that was paused until its fencing acknowledged a record into a deleted topic.
- **Cause:** The controller does not wait for a fenced broker, which read its sockets before the metadata.
- **Fix:** `PauseGuard` delays the requests of an event loop that has not run for 700 ms until a read barrier succeeds.
- **Test:** `StaleImageTest.acknowledgesNoRecordIntoADeletedTopicAfterAPause`, which failed without the fix. The tester's script has not been rerun.
- **Cost:** One clock read per request, and up to 2 s after a pause.
- **What remains:** Without an answer in 2 s, the requests start with the old image. Deletions and revocations are protected by the [serving lease](../serving-lease.md).
