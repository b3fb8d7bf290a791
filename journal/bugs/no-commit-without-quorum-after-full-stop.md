# After a full stop, the first write of a partition needed a controller quorum

- **Found by** an independent tester (a model) of the core.
- **How it showed.** After `cluster stop` and `cluster start`, with full ISRs, two of three controllers were killed. `acks=all` writes and offset commits timed
  out on every partition without a write since the stop.
- **Cause.** `fullyUploaded` caps the high watermark at the remote end, and the leader withdrew it only at the next append.
- **Fix.** A leader withdraws an inherited flag when its epoch marker is committed; that includes the flag of `partition recover`. A replica that saw a
  leader set the flag keeps it until its own restart, so the elections of the stop itself do not clear it.
- **Test.** `SimulatedCommitRuleTest.commitsWithoutAQuorumAfterAFullStop` failed in 5 of 5 seeds without the fix. It also checks that the flag outlasts the stop.
- **Cost.** One more metadata record per partition after a start. An idle partition that loses every disk after that start needs `partition recover`, like any other.
