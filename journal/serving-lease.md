# The serving lease

**Problem.** Brokers that were cut off acknowledged writes into a deleted topic and served deleted users, after the deletion's reply. The [earlier fix](bugs/fenced-broker-serves-after-deletion.md) paired a wait of 10 s in the controller with timeouts in the broker, and had three holes:

- The broker counted ticks, so pauses stretched its timeouts. A special case in `PauseGuard` covered only pauses above 1.5 s.
- A majority of the brokers that is cut off must serve, since to them it equals a lost quorum. The controller acknowledged anyway.
- Found while designing this: a broker that had stopped serving started again if it reached its peers after the quorum was lost too, because it only asked whether they had a session.

## Options

They were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A lease from the controller alone, as readers have | Partitions with an intact ISR would stop without a quorum |
| Measure the old timeouts with the clock | A message that waited in a socket during a pause still counts as recent, and the other two holes stay |
| The bucket as a witness: seal the streams of fenced brokers, or let them poll for a newer snapshot | A seal stops no read and no write without `remote.ack.enable`. A broker that is cut off often reaches no store either, and must then choose as before |
| **A lease from the controller or from a majority of the brokers** | Chosen |

## Rules

1. A broker serves for 8 s from the time at which it *sent* a request that proves it is not fenced. Appends, and with authentication all requests, compare that time with the clock, so no pause extends it.
2. The proof is a read barrier, or the answers of a majority to the probes that brokers already exchange each second. A peer confirms a broker unless its image shows it as fenced, or the broker has not applied the end of its last fencing. The barrier is sent only when the peers have not renewed the lease for 2 s.
3. The majority is that of all registered brokers that are not drained. Counting only the active ones, as before, lets any fenced broker be a majority in some old image.
4. Once the brokers that are not fenced have confirmed a fencing, only fenced brokers can renew that lease, and only those whose own fencing the holder has not applied. If they are no majority, `FencedLeases` counts 8.2 s from then.
5. A deletion or a revocation is acknowledged when each broker has confirmed it or has no lease. Otherwise it gets `REQUEST_TIMED_OUT` after 10 s. A creation waits in the same way if the image has an earlier topic of its name, which also holds across an election.

The minority flag, the threshold for long pauses in `PauseGuard` and the controller's rule by silence are removed. After a pause, `PauseGuard` also waits for the lease: without that, a broker with authentication closed its connections although its controller answered. Without a quorum, a paused broker now serves again after the 2 s of `PauseGuard`, instead of 10 s.

## Costs and remainder

- If most brokers crash together, or are down at an election of the controller, those changes report a timeout although nobody serves: a crash cannot be told from a cut. Brokers that fail one after another cause no such error under one controller.
- Without a quorum, brokers that were fenced earlier now count against the majority.
- One clock read for each append. It was not measured.
- Draining or unregistering brokers that are cut off changes the majority that the controller computes, and a new process of a broker ends the wait for the old one. These are the operator's statements that those brokers are gone.
- Adding a broker did so too, as an independent reviewer (a model) reproduced: three of five brokers still served, while the controller counted three of six. It now counts the voters at the fencing, which an election of the controller forgets.
- Without authentication, an expired lease refuses no read of committed records, so that they stay readable when the quorum and half of the brokers are lost.

**Tests.** `PartialFailureIssuesTest.acknowledgesNoRecordIntoADeletedTopicAfterShortPauses` was an expected failure. In `StaleMetadataIssuesTest`, `acknowledgesNoDeletionWhileAnIsolatedMajorityServesTheTopic` replaces one that required both an acknowledged deletion and a refused write,
which no design can give while a majority serves without a quorum. `acknowledgesNoRecordIntoADeletedTopicAfterTheQuorumIsLostToo` covers the third hole.
