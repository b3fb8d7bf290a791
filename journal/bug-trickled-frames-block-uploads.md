# Trickled frames blocked other large uploads

**Found by.** A developer (a model), who recorded it in [slow-clients.md](slow-clients.md).

**Symptom.** A client that sent most of a large frame, and then single bytes, kept its memory without a limit. Frames that were queued for that memory never started.

**Cause.** `StallDetector` took any byte as progress.

**Fix.** While frames are queued, it closes connections whose frame has been arriving for 2 minutes, the largest first. A minimum rate was rejected, because slow links with small frames do no harm. A first attempt did not count the time for which a connection is throttled, and closed nothing: slow frames are read at intervals by that mechanism.

**Test.** `KafkaListenerTest.evictsATricklingConnectionOnceAnotherFrameWaits` timed out before the fix.

**Cost.** While the memory is exhausted, an upload that needs more than 2 minutes is disconnected.

**Remaining.** Trickled frames that are queued ahead of a frame still delay it, by 2 minutes each time that they fill the pool.
