# One unanswered PUT delayed a seal by 15 s

**Symptom.** With a store that never answered one in 200 PUTs under `tail/`, a recovery after the loss of every disk once took 90 s.

**Cause.** A seal takes 16 PUTs for each stream, and waited for the 15 s timeout of any one of them. The check of conditional writes, which was suspected too, already repeats an unanswered PUT after 0.5 s.

**Fix.** A seal's PUT is sent a second time after 1 s. If that finds the first one's seal, the attempt is repeated, as for any taken key. The run of 90 s was not repeated, so it may have had further causes.

**Test.** `StoreCallIssuesTest#sealsAStreamSoonAlthoughOnePutGetsNoResponse`.
