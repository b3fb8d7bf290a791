# Disk pressure

**Problem.** When uploads are slower than ingest, the disk must not fill, nothing that is not uploaded may be deleted, and
ingest should settle at the upload rate instead of alternating between full speed and refusal. The full disk may be a
follower's, and the leader knows neither that follower's upload rate nor its other partitions.

**Decision.** One number crosses the network: the backlog divided by 90% of the capacity.

| From | Step |
|---|---|
| pressure 0.25 | Segments are encoded at the live path's priority, cold reads fall to their floor, and leaders close large open segments |
| 80% of the capacity in use | Uploaded segments are evicted, oldest first |
| pressure 0.6 | Each partition's quota falls from its earlier rate to a sixteenth of it, in proportion to its share of the backlog |
| pressure 1, or 97% in use | Writes are refused with a retriable error |

**Options for the throttle** (reasoned, not built).
- A quota equal to the measured upload rate is zero during an outage, which is refusal under another name, and a leader
  cannot measure the rate that drains a follower.
- A delay per request that grows with pressure ignores request sizes: it stops a producer of small batches and hardly touches a gateway.
- The quota relative to the partition's own earlier rate needs no estimate. The backlog integrates ingest minus uploads, so
  any quota that falls with pressure settles where they are equal.

**Result** (`DiskPressureTest`, simulated). With 408 KB/s offered and uploads limited to 200 KB/s, ingest settles within 10%
of the limit, no write is refused, and a partition with 8 KB/s beside the large one keeps its rate. During an outage writes
are throttled, then refused, and accepted again within seconds of the store's return.

**Two traps.** Open segments cannot be uploaded, and 200 of them can exceed a small disk while the store is healthy; so
pressure closes them, but only in partitions that have no closed segment waiting. And early eviction during an outage cannot
read a manifest page to compare checksums; so each replica compares a segment as soon as its entry appears, and remembers the entry.

## The system test on a slow machine

The test that limits uploads to 80% of ingest once timed out before any throttling, at a load average of 100 on 15 CPUs. No store
call had failed. Its limit was 80% of the producer's intended rate, so a producer that the machine slows by a fifth builds no backlog;
the rate of that run was not recorded. The test now measures the ingest, and halves the limit after each 20 s in which too little
backlog forms. At the full rate nothing changes, and the total timeout is the same. It passes with the producer paced at half its rate.
