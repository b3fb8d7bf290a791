# One corrupt manifest page of a purged topic made every later purge fail

- **Found by** an independent tester (a model) of the fixes.
- **How it showed.** The purge of a topic with a flipped bit in a page timed out, and so did the purge of an unrelated topic afterwards.
- **Cause.** The deletion of a page's segments reads the page. Only a missing page was replaced by a listing; a corrupt one was read again without end.
- **Fix.** After four corrupt reads, the segments are found by the same listing.
- **Test.** `BucketJobsTest.deletesExactlyTheExpiredSegmentsOfAMissingPage` has a variant with a corrupt page, which failed before the fix.
- **Cost.** A full listing of `data/`. As with a missing page, segments that compaction has replaced stay in the bucket.
