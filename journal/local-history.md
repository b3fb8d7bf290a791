# Keeping and using local history

**Problem.** A follower below the remote end offset was always reset, so that it copied nothing uploaded. One upload during a restart
therefore discarded its whole log. When it later led during a store outage, it served none of the last 300 records, although two replicas held them.

**When a follower continues.**

| Option | Result |
|---|---|
| Keep the old segments beside a hole | Every reader, the epoch history and eviction assume one contiguous log. |
| Always copy what the leader has | After a long stop that is up to 2.2 TB per broker before the ISR is whole again, against 54 GB for a reset. |
| Copy up to the size of the follower's log | Half of that in the worst case. |
| Copy up to a sixteenth of it, at least one segment and 64 MiB | Chosen. With six hours of local retention it covers a stop of 22 minutes at any rate (calculated). |

The leader cannot infer the follower's size from its position: a follower that has just been reset and one that has restarted look the
same once uploads overtake them. The subscription therefore carries the size of the log.

**When the store fails.** Redirecting the consumer with `preferredReadReplica` works only for some clients, and the leader does not know what
its followers hold. Instead the broker reads through the service that repairs segments. The remote chain gives the epoch of each offset, and an
epoch and an offset identify a record, so a peer's batches are verified like a repair's. Peers go first while the store is failing, since a
store that hangs costs a timeout per read. Timestamp searches still need the store.

`LocalHistoryScenariosTest` has both cases.
