# After a store outage, a backlog never drained

**Found by** an independent tester (a model) of the core.

**How it showed.** One partition received 3 MB/s with `acks=1` and a short transaction every 3 s. After a store outage of 30 s, on a store with 50 ms of latency and
6 MB/s per connection, the recovery point grew by one second per second: 545 segments of about 60 KB were uploaded in 154 s, and no transaction was committed.

**Cause.** A large backlog is left to the segment uploads. Every pass of the tail collection closed the open segment for them, so new records became segments of a few
milliseconds each. A segment after an unstored transaction marker waits for its predecessor's commit, so about five were uploaded per second, fewer than were closed.

**Fix.** The collection closes a segment only if its first unstored record is in it. Later records stay in the open segment until the closed ones are stored. Each round then
uploads what has arrived during the previous one, until the rest fits in tail objects.

**Test.** `RemoteAvailabilityTest.closesNoFurtherSegmentWhileABacklogIsUploaded` found 21 segments without the fix, where 3 are allowed.

**Cost.** While a backlog is uploaded, the records behind it wait for the next round instead of being uploaded beside it. It was not measured separately.
