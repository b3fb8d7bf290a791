# What the simulator excuses with `remote.ack.enable`

Three rules of the checker date from when acknowledgements did not wait for the bucket. For a topic with the setting they are now:

| Rule | With the setting |
|---|---|
| A replica may have evicted records that were obsolete in any earlier image | Only the current image counts. `__consumer_offsets` keeps the rule: a restored snapshot can lack a checkpoint that the replica has |
| A client may get any record inside a gap | Only below the highest committed offset that the metadata had before the gap, also before a restore. An acknowledgement there was already a violation |
| `OLD_DISKS` waits a second before the rollback | It does not wait |

`OLD_DISKS` still writes one acknowledged record to each partition before the rollback. Without that write, 2 of 300 seeds with disk incidents failed. In the one that was traced, the disks were elected without commits
that nothing had witnessed, which the setting allows, but the checker counts every high watermark as committed. The other probably has the same cause. That experiment led to [a bug in ListOffsets](bugs/listed-offset-is-reused.md). Scenarios cover
the unwitnessed commits instead: `WitnessedReadTest` and `CoordinatorRollbackTest`.
