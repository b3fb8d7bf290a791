# A PUT without an ETag counted as stored

**Found by** an independent tester (a model) of faults that are reported for other systems.

**How it showed.** A gateway answered PUTs with status 200 and no ETag for 8 s, and stored nothing. The local copies were evicted, and 800 of 1,600 acknowledged
records were unreadable.

**Cause.** `S3ObjectStore.writeObject` ignored the response, and the SDK reads no error from the body of a successful PUT.

**Fix.** A PUT without an ETag fails, and is retried. The same review found that `AbortedUploadSearch`, `TailWrite` and `HistoryVerifier` take an empty first
listing page for an absent key, although S3 may send an empty truncated page. `listObjects` now skips such pages, and fails if the store repeats a continuation
token.

**Test.** `S3ResponseTest.failsAPutWhoseResponseHasNoEntityTag` and `skipsEmptyTruncatedPages` failed before the fix.

**Cost.** A store that never sends an ETag accepts no upload. Multipart uploads required one already.
