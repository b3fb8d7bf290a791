# A segment that started with a skip was never closed by age

**Found by** the history check, with old disks in a store outage.

**How it showed.** After the last crash, partitions with `segment.ms=1000` and little traffic uploaded nothing for two minutes. A `read_committed` consumer of a reader never reached the end, and nothing was evicted.
Busy partitions hid it, because `segment.bytes` closed their segments, and so did any later leader change or `flush`.

**Cause.** The writer starts a segment's timer when its append opens that segment. The leader appends a [skip](../reads-above-the-stored-end.md) by itself, before there is a writer, so later appends found an open segment without a timer.
Such a segment also escaped the 30 minutes that bound the age of its leader's tail objects.

**Fix.** A writable leader starts the timer of a segment that is open when it starts.

**Test.** `ReadAheadTest.uploadsASegmentThatStartsWithASkipAfterSegmentMs` fails without the fix. Its first version passed: with three replicas, the return of the preferred leader closed the segment.
