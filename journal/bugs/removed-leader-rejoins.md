# A removed active controller rejoined the quorum at its restart

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `controller remove` of the running leader succeeded, and its process halted. Started again with its own directory, as systemd does, it became a voter
again. A removed follower, or a controller that was stopped first, stayed out.

**Cause.** A controller took itself for removed only if its log still listed it as a voter. The leader writes the configuration without itself into its own log, which
then looks like that of an interrupted join.

**Fix.** Before a leader removes itself, it sets `removed` in its identity file. On a voter that flag has no effect, so a removal that fails changes nothing.

**Test.** `RatisConsensusLogTest.removedLeaderDoesNotAskToRejoinAfterItsRestart` failed before the fix. The tester's script now passes.

**Cost.** One file write in such a removal.
