# Replicas that a recovery had left out served and acknowledged records inside its gap

**Found by** the model that wrote the recovery, and listed as a limit.

**How it showed.** Two replicas were cut off from the controllers and kept running, and the operator recovered the partition with `--without-brokers`. They went on committing at offsets inside the gap.

**Cause.** A leader with an intact ISR needs no controller, and so cannot know that it is replaced.

**Fix.** With `remote.ack.enable` the recovery's seal already prevented acknowledgements, because the stream takes no further object. Consumers of those replicas still got the records;
they now [wait for a witness](read-offset-is-reused.md), which a replaced leader cannot get. [Offset commits](offset-commit-less-durable.md) wait for the stream too.

**Test.** `LostTailIssuesTest.acknowledgesAndServesNothingInsideAGapWithRemoteAcknowledgement` fails without the fix, at its fetch.

**Cost.** None beyond those two fixes.

**What remains.** Without the setting, a leader acknowledges after a round trip to its ISR alone, which is the same in a quorum outage and after its replacement. Keeping the promise to serve in the first case excludes a fix.
`acknowledgesNoWriteInsideAGap` stays an expected failure, and the simulator accepts records inside a gap for such topics.
