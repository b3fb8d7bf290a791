# A recovery gave up the log of a running broker that reported late

- **Found by** the developers, as a documented limit; an independent tester (a model) of the operator's tools showed it on real processes.
- **How it showed.** A broker that a reassignment had removed held the only copy of 100 records. It started just before `partition recover`, and all 100 fell into the gap.
  The report of a process that had just ended counted too, although its disk might have been swapped.
- **Cause.** The metadata does not name removed replicas, so the controller waited 700 ms for their reports. Refused requests used that time up.
- **Fix.** Before each request of a recovery, `LogSurveys` asks every active broker whether it has a log of the partition. The decision needs a report from each one that has, and is refused
  while one has not answered. That includes a broker that registers between the survey and the decision.
- **Test.** `LostTailIssuesTest.recoversTheLogOfARemovedReplicaThatReportsLate` failed before the fix. The simulated operator no longer waits after a disk swap.
- **Cost.** One round trip to every broker for each request, instead of the 700 ms.
