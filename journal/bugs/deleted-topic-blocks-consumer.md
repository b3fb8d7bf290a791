# A deleted topic stops a consumer's other topics (fixed for librdkafka on brokers, open for Java and on readers)

**Found by** an independent tester (a model) of the fixes.

**How it showed.** A librdkafka consumer that started with `assign()` of a live and a deleted topic got none of the live topic's 60 records until the purge.

**Cause.** Since [the fix for a skipped backlog](consumer-skips-backlog-after-undelete.md), OffsetFetch answers `UNSTABLE_OFFSET_COMMIT` for the deleted topic, and clients repeat the whole request.

**Fix for librdkafka 2.4 and later.** `rdkafka_assignment.c` has one error of a partition after which it starts the others and requests only that offset again: `STALE_MEMBER_EPOCH`.
It does so without a backoff, so `DeletedTopicErrors` sends that error only if the response also has a partition without an error. The repeated request then gets `UNSTABLE_OFFSET_COMMIT`.
With confluent-kafka 2.14 and a deletion of 40 s, that made 46 requests. Any other error would start the other partitions too, but the client would never read this one, even after an undelete.

**Test.** `DeletedTopicAssignmentTest` timed out before the fix. It also requires the backlog after an undelete.

**Cost.** `committed()` of such a client for a live and a deleted topic returns at once, with that error for the deleted one, where it timed out before. This follows from the client's source, and was not run.

**What remains.** The Java consumer and older librdkafka releases still wait. In both Java consumers of 4.4, the answers for one partition have these effects, of which skipped records are worse than a wait:
- No offset, or an omitted partition, brings the skipped backlog back.
- `UNSTABLE_OFFSET_COMMIT`, `TOPIC_AUTHORIZATION_FAILED` and any unexpected error discard the offsets of the other partitions.
- `UNKNOWN_TOPIC_OR_PARTITION` fails the classic consumer's `poll()`. The KIP-848 consumer retries it, and in the end continues with a partial result, which has no offset for that partition.
- The hidden offset is applied to a new topic of that name. Leader epochs would reveal that only if a new topic's epochs began above those of every predecessor, purged ones included, and only to clients that validate them.

`DeletedTopicIssuesTest` uses the Java consumer, and is expected to fail.

**On a reader**, librdkafka waits too, as another independent tester (a model) of the fixes showed: nothing from the live topic in 20 s, in two of two runs.
The broker [does not know the client](offset-fetch-through-reader-fails.md) of a forwarded request, and the reader does not decode the response. A fix needs a new field
in `ForwardedRequest`, or a reader that rewrites responses. Neither was attempted, because the wait skips no record.
`DeletedTopicAssignmentTest.readsTheLiveTopicAtOnceFromAReader` is expected to fail.
