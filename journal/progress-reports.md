# Progress reports

**Problem.** Each active partition's committed offset went through the metadata log twice a second, and its stored end once. Every broker applied all of it: 140 bytes/s for each pair of a broker and
a partition, which extrapolates to 2 GB/s for 150 brokers and 100,000 partitions. Three scans of all partitions ran in every tick. [control-plane-scale](control-plane-scale.md) has the measurements.

## Who used the reports

| User | Needs | Now |
|---|---|---|
| An election among restarted replicas; `partition recover` | A lower bound on the commits, outside the disks | The sealed streams, the active controller's table, and the log in the cases below |
| The seal of a stream with an unreadable last object | Every partition's high watermark after the seal | The table, which leaders refill every second |
| Leader balancing | Rates | The table |
| Lag metrics | End offsets of the topics that a broker's groups read | `DescribeEndOffsets`, every 10 s. Segments date the older records |
| A new leader's first upload; the recovery point across a failover; the upload of a segment behind a transaction marker | The stored end | The leader sends it to its followers with the read limits. After a restart of all replicas, the sealed streams have it |
| A reader's position check | Only a shortcut | It asks the leader more often |
| A coordinator in a store outage | One explicit record | Unchanged |
| `restore` | Epoch starts; the committed offset only as a proof for records that the bucket lacks | Unchanged, since those are the late ones |
| Offset ceilings of a reused name, and reservations | Nothing: they read `RemoteLog` | Unchanged |

## Options

| Option | Verdict |
|---|---|
| Keep all in the log, and send each broker only its replicas' entries | About 15 MB/s to each Raft follower by calculation, and brokers' images would differ from the controller's |
| Keep all in the log, under a budget | One line, but lag metrics would be minutes old at 100,000 partitions |
| Send the table to the standby controllers too | It would give a new leader its stored end after the loss of a rack. Followers can have it for 8 bytes in a message that they get anyway, and without a second of delay |
| Start a new leader's uploads at its stable end, without a new field | Wrong: before `remote.ack.enable` is switched on, the stable end is above the stored end, which would leave a hole |
| **A table in memory; the log only where the bucket is no proof, under a budget** | Chosen |

**Without `remote.ack.enable`, the log gets every report, and not only the late ones.** Such an election waits only 3 s for the store. If a power loss takes the store with it, no stream was ever late, and old disks
would lose everything since the last segment, where the documented loss is one second.

**The budget is needed anyway.** In a store outage every partition is late, which would bring the 2 GB/s back when the cluster is least healthy. It is 75,000 deliveries per tick, so the reference cluster's 3,000 partitions
are recorded within a second, and 100,000 on 150 brokers within 100 s. The active controller's own elections do not wait for it.

## Scans

`PartitionIndex` follows the images by their differences, and holds the partitions without a leader, with a displaced preferred leader and with hidden records. The rates visit only active partitions, every 5 s.
All partitions are still scanned while a broker is demoted, overloaded, unreachable or without the store, and once for each change of a broker's status.
