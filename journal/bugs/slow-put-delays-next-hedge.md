# One slow tail object delayed the hedge of the next for 17 s

- **Found by** an independent tester (a model) of the fixes to tail objects. It was a regression of [hedging by the measured rate](burst-on-slow-store-makes-no-progress.md).
- **How it showed.** At 1 MB/s, one PUT took 3 s, and the next got no response. The broker acknowledged nothing for 17 s; the unanswered PUT alone cost under 1 s.
- **Cause.** The 3 s of a 100 kB object were taken for the store's rate, and multiplied by the size of the next object, which held the backlog of that delay.
- **Fix.** The hedge delay uses the better rate of the last two objects of at least 64 KiB. Another tester then showed that a low rate outlasted 10 s of small objects on a healthy store, and cost 18 s. So a smaller object now resets it, [if it was fast](small-object-resets-low-rate.md).
- **Test.** In `UploadRateTest`, `delaysHedgesOnlyAfterTwoSlowObjects` and `forgetsALowRateAfterASmallObject` each failed without their part.
- **Cost.** When the store's rate falls, one more object is hedged and shares that rate with its copies.
- **What remains.** Directly after two slow objects, or if the slow one is a broker's first of that size, an unanswered PUT is hedged only after twice its expected duration, or ends with its call's timeout. One response does not tell latency from bandwidth.
  On a store that takes over 0.5 s for every PUT, no small object resets the rate: a third tester measured 15 s after 16 small objects of 550 ms each.
  `UploadRateTest.hedgesWithinThreeSecondsAfterAFirstSlowObject` is expected to fail.
