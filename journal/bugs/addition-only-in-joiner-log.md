# The quorum had no leader when only a joining controller had its own addition

**Found by** the developer (a model) who fixed the interrupted joins, from the code, and then shown in a test.

**How it showed.** The leader sent the joint configuration to the joiner, and stopped before it or the other follower had written it. After its
restart all three were followers for good.

**Cause.** The joiner had the newest log, so the vote gate allowed votes only for that log. Ratis refused the joiner's candidacy, because no other
configuration named it.

**Fix.** The log of a member that is being added sets no bound: an entry under the joint configuration commits only with a majority of the old
voters. They elect a leader, and the joiner joins again under a new peer id.

**Test.** `MemberRecoveryTest.quorumRecoversWhenOnlyTheJoinerHasItsAddition` failed before the fix. **Cost.** None.
