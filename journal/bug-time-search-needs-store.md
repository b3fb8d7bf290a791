# A search by time for a local record waited for the store

**Found by** an independent tester (a model) of the remote tier, in a store outage. A read of the same record by offset succeeded.

**Cause.** A page that lists both evicted and local segments has the maximum timestamp of both, so the search had to load it.

**Fix.** When a replica compares its segments with their entries, it keeps the maximum timestamp below each segment. A search for a later time starts at the local log.

**Test.** `UnreadablePageTest.findsTheTimestampOfALocalRecordDuringAStoreOutage`.

**Cost.** 8 bytes per local segment.

**Remains.** A broker that started during the outage has not seen the page, and its search waits.
