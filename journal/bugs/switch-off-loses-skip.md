# Switching `remote.ack.enable` off cancelled a skip

**Found by** an independent tester (a model) of the reads above the stored end, before their release.

**Symptom.** A record was read in a store outage, and every disk returned with older contents. The partition had no leader, so the operator switched the topic to `remote.ack.enable=false`.
When the store returned, the election skipped nothing, and the offset that had been read got another record.

**Cause.** The election asked the topic's current setting. The mark on the streams from before the switch could not replace it, because their seal clears it just before the election.

**Fix.** A partition without a leader gets its skip target at the switch, and again at the seal of each stream from before it. Rejected: a flag in each partition that the next election clears.
On a healthy cluster nothing would clear it, so a crash months later would skip offsets in a topic that promises not to.

**Test.** `ReadAheadTest.reusesNoOffsetThatWasReadBeforeRemoteAckIsSwitchedOff`.
