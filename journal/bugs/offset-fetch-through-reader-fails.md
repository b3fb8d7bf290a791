# Every OffsetFetch through a reader failed

- **Found by** a developer (a model), in the set-up of `DelayedRequestTest`, before any release had the bug.
- **How it showed.** `listConsumerGroupOffsets` on a reader got `UNKNOWN_SERVER_ERROR`, and the broker logged a `NullPointerException`.
- **Cause.** `DeletedTopicErrors` read the client's software name from its connection, which a forwarded request does not have.
- **Fix.** A forwarded request keeps `UNSTABLE_OFFSET_COMMIT`, like that of any client other than librdkafka.
- **Test.** `DelayedRequestTest` failed before the fix.
- **Cost.** Through a reader, a deleted topic in librdkafka's assignment still delays the start of its other partitions.
