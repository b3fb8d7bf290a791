# A dead classic member kept its partitions across failovers

**Found by** an independent tester (a model) of suspected bugs: with a coordinator failover every 12 s and a session of 20 s, the partition moved after 119 s.

**Cause.** Each new coordinator restarted the sessions of classic members.

**Fix.** Both protocols use `MemberSession`, which stores the idle time in steps. A classic step is two fifths of the timeout, and at most 6 s.

**Test.** `ClassicProtocolTest.removesSilentMemberDespiteRepeatedFailovers`.

**Cost.** A member whose heartbeats are further apart than a step writes two small records per heartbeat. Failovers that are closer together than a step still restart the session.
