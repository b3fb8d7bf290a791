# A purge left the segments of a missing manifest page

**Found by** an independent tester (a model) of suspected bugs.

**How it showed.** With the page absent, `topic purge` exited with 0 and left 32 of 63 segment objects.

**Cause.** `ObjectDeleter` took `NOT_FOUND` for an empty page.

**Fix.** If a listing shows the page, the deletion fails and is retried. Otherwise `MissingPageSearch` lists the cluster's objects and selects the partition's
segments in the removed offsets; for a partly removed page, it reads their end offsets from the footers. Failing until the page returns was rejected: after a
restore, the queue repeats deletions whose pages are rightly gone.

**Test.** `BucketJobsTest.deletesExactlyTheExpiredSegmentsOfAMissingPage` and
`MissingObjectScenariosTest.deletesOnlyTheRemovedSegmentsOfAPartlyPurgedMissingPage` failed before the fix.

**Cost.** Each batch of deletions with a missing page lists all segment objects of the cluster, with one request for each 1,000, and other deletions wait for
it. A failed request restarts the listing.

**What remains.** If a page disappears between a compaction and the deletion of the segments that it replaced, those stay as unknown objects, which `verify`
lists.
