# Cluster time

**Problem.** Retention deletes by age. One wrong clock must not delete data, and a cluster that was stopped for a week should not
keep everything a week longer. `ClusterTimeTest` has the cases.

| Option | Why not |
|---|---|
| The median of the clocks | A fault in the time service moves all clocks at once. |
| Only monotonic time | A full stop does not count, and each one adds to the lag. |
| Monotonic time, and a jump to the median after a full stop | The jump also includes any earlier lag, so segments that were committed during that lag age by time that has not passed. |
| The same, with a jump by the difference of the medians | Chosen. |

- Each entry records the upper median, and the jump ends at the lower median. With only two clocks, one wrong clock can therefore
  shorten the jump but not lengthen it.
- Segment commits wait until the jump has been made or given up. One committed just before it would be as old as the stop.
- A follower that has seen ten live ticks never jumps, so a change of leader does not release a jump that the former leader held back.
- The leader measures from its last decision and not from the last commit, which would lose the commit latency at every tick.
- A new cluster starts at time 0 and jumps when the first broker connects. Starting at one controller's clock would stop retention for
  as long as that clock was ahead.

If all clocks are wrong together across a full stop, this cannot be told from a long stop.
