# A deleted topic stops a consumer's other topics (open)

**Found by** an independent tester (a model) of the fixes.

**How it showed.** A librdkafka consumer that started with `assign()` of a live and a deleted topic got none of the live topic's 60 records until the purge.

**Cause.** Since [the fix for a skipped backlog](bug-consumer-skips-backlog-after-undelete.md), OffsetFetch answers `UNSTABLE_OFFSET_COMMIT` for the deleted topic, and clients repeat the whole request.

**Fix.** None was built. Each other answer can skip records, which is worse than a wait:
- No offset, or an omitted partition, brings the skipped backlog back.
- Another error for that partition fails the Java consumer's whole request too.
- The hidden offset is applied to a new topic of that name. Leader epochs would reveal that only if a new topic's epochs began above those of every predecessor, purged ones included, and only to clients that validate them.

**Test.** `DeletedTopicIssuesTest` is expected to fail.
