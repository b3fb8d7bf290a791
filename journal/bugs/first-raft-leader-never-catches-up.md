# The first Raft leader of a new cluster never caught up

**Found by** an independent tester (a model) of the guards, once without an injected fault.

**How it showed.** The first leader was replaced before it had replicated its entry at index 0. It stayed at that index, and `status` was healthy.

**Cause.** For a request without a previous entry, Ratis computes the follower's commit index as if that entry had index 0. A heartbeat therefore
committed the follower's conflicting first entry, which it then refused to replace.

**Fix.** `GuardedServer` limits the commit index of such a request to the entries that it carries. A member that stays behind for any other
reason is [reported](stalled-controller-disk.md).

**Tests.** `MemberRecoveryTest.firstLeaderCatchesUpAfterItsFirstEntryIsReplaced` failed before the fix, with commit index 0 in term 1.
`GuardedServerTest` checks the limit. **Cost.** None.
