# Segment closing

**Problem.** Five classes in three modules closed segments, and none knew of the others. Two faults followed.

- Retention counts from the upload, so with `retention.ms=5000` a record stayed readable for the 15 minutes of `segment.ms`. A segment now lives for
  at most `retention.ms`, but at least 15 s: at 5 s, 3,000 such partitions would write 600 objects per second.
- At a disk pressure of 0.25, every leader closed its large open segment at once. Closed segments that await their upload for this reason are now
  limited to a sixteenth of the capacity and 256 MiB. A limit on their number was rejected, because thousands of small segments would drain too slowly.
  Once producers are throttled there is no limit.

`SegmentCloser` makes every such decision. A follower still closes a segment itself where the replication stream marks a boundary, since that
only applies the leader's decision.

**Staggering.** Partitions that got their leader together also closed their segments together, and those uploads raised p99 to 110 to 140 ms when
`retention.ms` elapsed. That lifetime is now a random 50 to 100% of its limit, and so are the size and `segment.ms` of a leadership's first segment.
Later segments keep their full size, so the number of objects hardly grows. Staggering sizes from 8 MiB made segments too small for the tests of
multipart uploads; it now starts at 32 MiB. A comparison with 0.1.0 needs over 60 s of warm-up, since that version uploads almost nothing before.
