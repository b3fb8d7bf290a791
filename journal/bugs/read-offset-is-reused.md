# An offset that a consumer had read got another record

**Found by** an independent tester (a model) of remote acknowledgement.

**How it showed.** With `remote.ack.enable`, three records were committed and read during a store outage without a controller quorum. They were never acknowledged. Every disk then returned
with older contents, and other records got their offsets, without a gap.

**Cause.** Only the disks knew of these commits. After a rollback of all of them, the cluster is in exactly the state of one that lost power before the writes, so no election can tell the difference.
Either each such election skips offsets, or no consumer gets a record before something else has witnessed its commit.

**Fix.** Fetches on such a topic end at the witnessed offset: the higher of the end that the bucket has confirmed and the high watermark in the metadata log. Elections already compare logs with both.
Either suffices, so consumers go on without a quorum and during a store outage. The leader passes the offset to its followers, and starts a PUT after each commit, also for `acks=1` and transaction markers.
The watermarks in responses are unchanged, and ListOffsets has [its own fix](listed-offset-is-reused.md).

**Rejected.** A gap up to the reservation after each restart of all replicas: a power loss would skip millions of offsets, and fence transactions, although nothing is lost.

**Test.** `LostTailIssuesTest.reusesNoOffsetThatAConsumerHasRead` and `WitnessedReadTest.servesOnlyEarlierRecordsWithoutAQuorumAndTheStore` fail without the fix. The simulator's `OLD_DISKS` no longer waits a second before
it rolls back such a topic. The tester's script stopped in its set-up, because its read now times out below the latest offset. A copy that takes the records of that read as the observed ones holds: only the first record was served.

**Cost.** A live consumer gets a record when its producer gets the acknowledgement, one to two PUTs later than before. On a slow or failed store the metadata log bounds that delay: under 1 s in the simulator.
If both fail, new records are not served. An `acks=1` producer causes as many PUTs as one with `acks=all`.

**What remains.** A record that only the metadata log has witnessed can still be lost with every disk, but in a reported gap; [a later fix](read-record-is-lost-on-working-store.md) limits that to overdue uploads. A restore does not have the latest high watermarks.
Topics without the setting are unchanged: `reusesNoOffsetAfterEveryDiskIsRolledBack` stays an expected failure.
