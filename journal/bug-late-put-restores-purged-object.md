# A late PUT put a purged segment back

- **Found by** an independent tester (a model) of the remote tier.
- **How it showed.** A segment's PUT timed out, its retry was committed, and the topic was purged. Then the first PUT landed, and the object was still there 130 s later.
- **Cause.** The retry used the same key, and the controller repeats a deletion only for aborted keys.
- **Fix.** After a timeout the key is abandoned once the store answers again, and the segment is uploaded under a new one. Waiting for that answer keeps an outage from using up keys.
- **Test.** `LatePutScenariosTest` failed before the fix.
- **Cost.** One more upload of an object of up to 8 MiB after a timeout, and an aborted key in the deletion queue for 6 hours.
- **What remains.** The repair of an object has to keep its key. A PUT that the store applies late after an error response or a reset connection is not covered: abandoning a key for each such error would fill the deletion queue.
