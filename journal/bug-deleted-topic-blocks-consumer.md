# A deleted topic stops a consumer's other topics (open)

**Found by** an independent tester (a model) of the fixes.

**How it showed.** A librdkafka consumer that started with `assign()` of a live and a deleted topic got none of the live topic's 60 records until the purge.

**Cause.** Since [the fix for a skipped backlog](bug-consumer-skips-backlog-after-undelete.md), OffsetFetch answers `UNSTABLE_OFFSET_COMMIT` for the deleted topic, and clients repeat the whole request.

**Fix.** None was attempted. The earlier fix stays, because a skipped backlog is worse than a wait.

**Test.** `DeletedTopicIssuesTest` is expected to fail.
