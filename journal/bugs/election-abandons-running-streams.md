# One election stopped the remote acknowledgements of every broker

**Found by** a model that read the code.

**How it showed.** The only replica of a partition with `remote.ack.enable` restarted. Every other broker lost its tail stream, and acknowledged nothing until it had
a new one. If the controllers lost their quorum in that time, partitions with intact ISRs accepted no write until it returned.

**Cause.** The metadata does not show which unsealed streams hold a partition, so an election from log reports needs all of them sealed. It abandoned them at once, but a new stream takes a quorum and two snapshots.

**Fix.** The election retires the stream of a running broker. That broker writes to it until it has the next one, and only then is it sealed. After 10 s the election abandons the stream as before.
`partition recover` still abandons at once, because it must fence writers.

**Test.** `RemoteAvailabilityTest.keepsWritingWithoutAQuorumAfterAnotherPartitionHasRequestedSeals` fails without the fix.

**Cost.** If other brokers kept running, the election waits for their next report, which is sent 1 s after the replacement, and they close their open segments.

**Checked with it.** A new leader's first acknowledgement waits until the bucket has the changes that a restore needs, such as another broker's new stream. An election is no such change.
`acknowledgesWithinTwoSecondsAfterTheLeaderIsKilledWhileASnapshotIsDue` passed without a change, on a 30 ms store with small metadata. The wait grows with the size of a snapshot, by at least 50 ms per MiB for each of two.
