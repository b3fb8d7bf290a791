# A long topic name with many partitions exhausted the heap

**Found by.** An independent tester (a model) of the limits and guards.

**Symptom.** One ListOffsets request of 416 KB, with a name of 32,000 characters and 32,000 partitions, ended a broker or a reader. The regression test showed the same for Produce.

**Cause.** `ImageQueries.requireTopic` quoted the whole name in one refusal for each partition, and each stayed on the heap until the response.

**Fix.** The refusal quotes 20 characters of a name that is longer than any valid one. Every request type that lists partitions under a name uses that method.

**Tests.** The two tests of `AmplifyingRequestTest` with a long topic name ended their broker before the fix.

**Cost.** None for valid names.
