# Trickled frames blocked other large uploads

**Found by.** A developer (a model), who recorded it in [slow-clients.md](../slow-clients.md).

**Symptom.** A client that sent most of a large frame, and then single bytes, kept its memory without a limit. Frames that were queued for that memory never started.

**Cause.** `StallDetector` took any byte as progress.

**Fix.** While frames are queued, it closes connections whose frame has been arriving for 2 minutes, the largest first. A minimum rate was rejected, because slow links with small frames do no harm. A first attempt did not count the time for which a connection is throttled, and closed nothing: slow frames are read at intervals by that mechanism.

Other frames then still waited for those 2 minutes. So a frame is also closed if, at its rate of the last 10 s, it would need longer than that to fill its reservation. This minimum rate is proportional to the memory that the frame holds.

**Test.** `KafkaListenerTest.evictsATricklingConnectionOnceAnotherFrameWaits` timed out before the first fix. Its limit on the wait, 9 stall timeouts, was exceeded before the second. Six runs on a loaded machine took 1.2 to 3.0 stall timeouts. Behind five such frames, the limit of 3 is an expected failure, `readsAFastFrameWithinThreeStallTimeoutsWhileOthersTrickle`.

**Cost.** While the memory is exhausted, an upload that needs more than 2 minutes is disconnected, also if it is that slow for only 10 s.

**Remaining.** Trickled frames that are queued ahead of a frame delay it by about 10 s each time that they fill the pool. Senders that keep the minimum rate, together a pool in 2 minutes, delay it for longer.
