# A transaction's late marker overwrote a later offset commit

**Found by** three independent testers (models): of the coordinator, of the clients, and of recorded histories.

**How it showed.** Without any fault, `sendOffsetsToTransaction(10)`, `commitTransaction()` and `commitSync(15)` left the group at 10 in
about 4% of the rounds. With a link between two brokers down for 1.5 s, it did so in every round.

**Cause.** EndTxn is answered before its markers, and the marker applied the staged offsets whatever had happened since. The same
mistake reordered the commits of two transactional ids, and undid OffsetDelete and DeleteGroups.

**Fix.** An offset is ordered by the time of its staging, as in Kafka.

- A plain commit, OffsetDelete and DeleteGroups rewrite the open transactions' records without the affected offsets, in their own log entry.
- Each staged offset has a stored sequence number. A committing marker cancels the offsets with a lower one. Staging alone cancels
  nothing, because the later transaction can still abort.
- OffsetFetch for all topics with `requireStable` omitted a partition that had only a staged offset. It now reports it as unstable.

**Test.** `StagedOffsetTest`, without a reload, after a replay, and after a checkpoint.

**Cost.** A staged offset is charged 320 bytes instead of 256. A commit of a group without staged offsets does one more map lookup.

**What remains.** Offsets that an earlier version staged have no sequence number. Two transactions that are both open during the upgrade
take effect in the order of their markers.
