# Tail objects that no acknowledgement waited for were hedged early

- **Found by** the [run at full size](../full-size.md), after `remote.ack.enable` was switched off.
- **How it shows.** 46 objects a second, of 8 MB each, had 32 hedges a second, which sent 268 MB/s again.
- **Cause.** The early hedge uses the durations of the last 256 PUTs, whatever their size. Those were of small objects, and were replaced at one a second.
- **Fix.** Only an object for which an acknowledgement waits is hedged early.
- **Test.** `StreamPipelineTest.hedgesNoLargeObjectEarlyThatNoAcknowledgementWaitsFor`.
