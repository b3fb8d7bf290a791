# Cluster time

**Problem.** Retention deletes by age, and a wrong clock must not delete data. `ClusterTimeTest` has the cases.

Release 0.1.0 also tried to count a full stop as age: it advanced by monotonic time, never beyond the median of the nodes' clocks, and
after a full stop it jumped by the difference of the medians. That was wrong in three ways.

- A machine with a broker and a controller had two of four votes, and a newly started controller was taken for a full stop. With one clock a
  year ahead, cluster time jumped in 6 of 10 full restarts, and all 8,765 objects were gone 13 s later.
- If all clocks were wrong together across a stop, no vote could tell that from a long stop.
- Once the clocks were corrected, the cap at the median stopped retention, eviction and deletion for as long as they had been ahead.

| Option | Result |
|---|---|
| Repair the vote: one clock per machine, and a stricter test for a full stop | Leaves the second fault, and nodes cannot tell reliably that they share a clock. |
| Bound the jump | Any bound deletes that much too early, at each restart. |
| Monotonic time alone | Chosen. A stop keeps data longer by its length, which costs only storage. 0.1.0 had rejected it for that reason. |

- A new cluster starts at the first controller's wall clock. That origin is only for display: ages are differences. A stored time that has
  already jumped needs no repair for the same reason.
- The leader measures from its last decision and not from the last commit, which would lose the commit latency at every tick.
- A follower restarts its clock at each tick and at the first entry of each other leadership. It is then never ahead of the leader, whose clock
  stamps the segments.
- **One tick adds at most 10 s.** Plain monotonic time was not enough: a controller that outlives a lost quorum adds the whole outage in one
  tick, while brokers have stamped offset commits and producer state with the last tick before it. Entries a second old would have been as old
  as the outage. For a broker without metadata, see [its own entry](bugs/state-without-metadata-expires-early.md).
- `LogEntry.wallClockMs` stays in the format. 0.1.0 changed it in entries without records, and those must still advance the index on replay.
- Skew is measured with a periodic message and not with log entries, because a replay of old entries would look like skew.

## Late settings

A leader whose metadata was 1.5 s late removed records under a `retention.bytes` that had been lifted. Only the leader has the entries inside
manifest pages and the size of the backlog, so `ExpireSegments` carries those two facts, which no setting affects. The controller applies its own
settings, time and chain to the last removed segment. Fencing by a version of the settings would have been simpler, but would have checked
only that the leader was current, not that its decision was right.
