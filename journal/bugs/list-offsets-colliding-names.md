# ListOffsets took quadratic time for colliding topic names

**Found by.** A developer (a model), who recorded it in [large-requests.md](../large-requests.md).

**Symptom.** 32,768 names with one hash code occupied a background loop for 12 s of CPU time.

**Cause.** The constructor of Kafka's `ListOffsetsRequest` searches for duplicates in a `HashSet` of keys that are not comparable.

**Fix.** `LargeRequestReader` adds the topics after the constructor has run, and `ListOffsetsHandler` finds duplicates with comparable keys.

**Tests.** `LargeRequestReaderTest.readsListOffsetsWithCollidingTopicNamesInLinearTime` failed before the fix. `AmplifyingRequestTest` checks that duplicates are still refused.

**Cost.** A small request searches for duplicates twice; not measured.
