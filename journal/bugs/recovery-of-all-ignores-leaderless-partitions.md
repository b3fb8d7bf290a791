# `partition recover --all` reported success although partitions had no leader

- **Found by** an independent tester (a model) of the operator's tools, as a lead.
- **How it showed.** While no replica of a partition was running, the command printed "No partition is read-only" and exited with 0.
- **Cause.** It selected only read-only partitions, and a partition becomes read-only by an election.
- **Fix.** It waits up to 15 s for partitions without a leader, recovers the read-only ones, names one of the others and exits with 1.
- **Test.** `IncompleteRecoveryTest.failsARecoveryOfAllPartitionsIfOneHasNoLeader` fails without that exit code.
- **Cost.** The command takes 15 s longer in that state.
