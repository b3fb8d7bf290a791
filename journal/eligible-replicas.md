# Eligible replicas and elections

**Problem.** A leader must hold every committed record, also after all replicas have restarted and one disk is an old copy.
The rules are in `Elections` and `PartitionChange`.

## The first rule failed after a full power loss

The first version removed only the registering broker from the ISR. With ISR {1, 2, 3}, minimum 2 and all three dead, broker 1
registers and leaves {2, 3}. That is still the minimum, so broker 1 is not eligible, although 2 and 3 committed nothing since.
If 3 never returns, 1 and 2 run and the partition waits for a second eligible report. If the disks of 2 and 3 are lost, the
partition is read-only while broker 1 holds every acknowledged record. This was found by reading the rule against the promise
that a record survives all but one disk; the property test checks leaders, and does not detect an unnecessary recovery.

| Option | Result |
|---|---|
| Fence the silent brokers first, one by one | The same fault: whichever broker leaves first loses its eligibility |
| Keep every departed member eligible | Unsafe: the remaining ISR can commit without it |
| **Remove the silent members in the same change, if the minimum holds only with them** | The ISR never has its minimum without the broker, so all three stay eligible |

A wrong suspicion costs an ISR expansion, and possibly an election. An eligible replica is therefore elected directly only with a
recent heartbeat or a report; with a minimum of 1, electing a dead one would clear the eligible set again.

The limit: brokers that die one after the other while the controllers run. The controllers cannot know whether {2, 3} committed
anything between two failures, so broker 1 is not eligible.

## Other decisions

- A report below the remote end or the log start offset proves a rollback, and removes that replica's eligibility.
- Recovery is refused while a running broker is eligible and the partition is not yet read-only. It [keeps the longest log](surviving-copies.md).
- Recovery records the gap and sets `fullyUploaded`, which is then true. The election after the snapshot is the ordinary automatic
  resumption, so it also works if the chosen broker fails in between.
- A restore clears `fullyUploaded`: the leader may have withdrawn it and accepted writes after the snapshot.

## Evidence

`ElectionPropertyTest` models the replicas' logs through 400 random steps per seed. 3,000 seeds passed with erasures and
reassignments, and 3,000 with one rollback. It fails at seed 4 if one report suffices, and if an erased broker stays eligible.
Its only other failure was in the model, which gave a segment the uploader's epoch in place of the data's epoch; correct replicas
then looked rolled back.

## After a restore

The first version took the eligible replicas from the snapshot's ISR. That ISR can be seconds old. If only one disk survived, and
its replica had left the ISR since, it was elected as "the only eligible replica" and its successor's offsets were used again,
with no gap reported. A restored partition now needs reports from enough surviving replicas to include a complete one (replicas
minus `min.insync.replicas` plus one, and at least two). With fewer it is read-only until it is recovered. The price is that a
single surviving disk needs a [recovery](surviving-copies.md), even if it happens to be complete: nothing can prove that it is.

That count assumed that a committed record is on `min.insync.replicas` of the disks that the snapshot names. Following the disaster
procedures one after the other showed the gap: after every broker was erased and then the controllers were restored, 15 read-only
partitions without an upload resumed at offset 0, with no gap. The erased brokers had registered before the snapshot, so their new
directories counted as survivors. For the same reason an erased replica and a lagging one could be elected before the only complete
one started. The count now uses the number of replicas that the snapshot knows to be complete, if that is lower: with one, all replicas must
report, and with none the partition stays read-only. Requiring a report from that one replica would resume more partitions, but needs
another field in the partition's state. `RestorationTest` has the cases.
