# A delayed deletion removed later commits

**Found by** a developer (a model), who looked for the cause of the delayed offset commit in other requests. An OffsetDelete or DeleteGroups request that
arrived after its client had repeated it on a new connection deleted the offsets that were committed in between.

**Fix.** `CommitConnections` also records the connections of deletions. One on an older connection than an earlier deletion with the same group and client id gets a
retriable error, and only its retry takes effect. Closing the connection, as for commits, would make the other groups of the request fail with "not found" at the retry.

**Test.** `DelayedRequestTest.keepsACommitThatFollowsTheRetryOfADeletion`.

**Cost.** One retry if two administrators with one client id delete in the same group within 15 minutes.

**After a load.** The record is in memory, so a coordinator that had moved away and back accepted the delayed request. For 15 minutes after a load, the first deletion in a loaded group
on a connection that precedes the load now gets the retriable error too. `ConnectionOrderTest.keepsACommitThatFollowsTheRetryOfADeletionAcrossALoad` failed before that. It costs one more retry.
