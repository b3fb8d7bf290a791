# After a recovery, members that had left held their partitions again

**Found by** the history check: under heavy load, `TailHistoryTest` reported a group without progress for 94 s, while every other client stalled for at most 46 s.

**Cause.** The recovered log lacked the departures of some members, which then kept their partitions for a whole timeout. The next fault began before that ended, so two outages added up.

**Fix.** If the loaded log ends with a loss, each stored member has 2 s for its first heartbeat.

**Test.** `ConsumerProtocolTest.removesAMemberWhoseDepartureIsLost`.

**Cost.** A running member that takes longer to find the coordinator loses its partitions and joins again.

**Remains.** A group still needs more time than other clients after each recovery, so faults that follow each other within seconds can add up.
