# State that a broker wrote after a long time without metadata expired early

**Found by** a reading of the design of cluster time.

**How it showed.** In the simulator, a leader was cut off from the controllers for longer than `producer.id.expiration.ms`, and took a batch. Its retry shortly after the reconnection was stored again.

**Cause.** Producer state, offset commits, group changes and transactional ids were stamped with the cluster time of the broker's last image, however old that was.

**Fix.** They are stamped with that time plus the monotonic time since it last changed. Expiry still uses the image's own time, so an estimate that is too high only keeps state longer.

**Test.** `ProducerStateIssuesTest.keepsProducerStateThatWasWrittenAfterALongTimeWithoutMetadata` and `CommittedOffsetTest.keepsACommitThatWasWrittenAfterALongTimeWithoutMetadata`.

**Cost.** State that is written during or soon after a lost quorum stays longer, by at most the length of the outage.
