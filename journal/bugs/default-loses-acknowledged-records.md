# With the default settings, the loss of every disk lost acknowledged records

**Found by** an independent tester (a model) of client histories. The documents listed it as the recovery point.

**How it showed.** Erasing every broker under load lost 1,268 acknowledged records. Old disks lost them without a report, and reused their offsets.

**Cause.** `acks=all` was answered before the bucket had the record, unless a topic set `remote.ack.enable`.

**Fix.** That setting is on unless a topic or the controllers' `default.remote.ack.enable` turns it off. The metadata stores the default, and a controller's first entry applies its own to every topic that never chose.
A change that affects existing topics is an audit event, which an independent tester (a model) of the operator's tools found missing.
That entry precedes every broker's session, so it covers an upgrade and a restore. `__consumer_offsets` does not follow it, because its coordinators choose which answers wait.

**Test.** `LostTailIssuesTest.keepsAnAcknowledgedRecordAfterTheLossOfEveryDisk`, `RestoreIssuesTest.knowsEveryTopicThatHasAcknowledgedARecord` and `TransactionIssuesTest.keepsATransactionAtomicAcrossALostTail` were
expected failures, and pass now. `RemoteAckDefaultTest` covers earlier topics, a restore and the opt-out.
`DefaultDurabilityTest` erases or rolls back every broker's disk under load on real processes, with and without the controllers. Fault tests that write without the store, or need a lost tail, run with the opt-out.

Two of the testers' scripts for transactions stop in their set-up on the default, which acknowledges no write or abort in a store outage. They hold with the opt-out, and so do adapted copies on the default:
one starts the outage after its writes, and the other turns the setting off on its topic.

**Cost.** Every acknowledgement, offset commit and live read takes one to two PUTs longer. A store outage refuses writes with `acks=all` and offset commits. A busy broker sends up to 40 PUTs a second.
