# Small tail objects made hedges congest a slow store

- **Found by** an independent tester (a model) of [the reset of the rate](slow-put-delays-next-hedge.md), of which it was a regression.
- **How it showed.** A producer alternated records of 900 kB and 200 B on a store of 200 kB/s. The second large write took over 60 s; before that change, the writes settled at 4.6 s.
- **Cause.** Every small object reset the rate, also one that had waited behind the hedges of its predecessor. So each large object was hedged again.
- **Fix.** Only a small object that is stored within 0.5 s resets the rate.
- **Test.** `UploadRateTest.keepsALowRateAfterASmallObjectThatWasSlow` failed without it. No tester has tried this change.
- **Cost.** In one run of the tester's script, the large writes took 6.5 to 15.5 s instead of settling at 4.6 s. That buys a prompt hedge once a slow store is healthy again.
