# A leader change just after a recovery gave departed members their whole timeout

**Found by** a developer (a model), in the logs of a passing `DefaultSettingsHistoryTest` on nine cores.

**How it showed.** After the rollback of all disks, a closed KIP-848 member kept its partitions for 21 s more, its rebalance timeout, although
[stored members then have 2 s](departed-members-return-after-recovery.md). With the default settings it would be the 45 s session.

**Cause.** The short timeout was only in memory, and a load derived it from a log that ends with a loss. The offsets partition moved to another leader about 2 s after the
recovery; any record of the first coordinator hides the loss from the next. The empty entry that precedes a reload after a failed append had the same effect.

**Fix.** The coordinator stores the shortened sessions as idle time. Empty entries after a loss no longer count as later changes.

**Test.** `ConsumerProtocolTest.removesAMemberWhoseDepartureIsLostAfterAFurtherLoad`. All three cases fail without the fix, and the refused append also with only its first part.

**Cost.** One record for each stored member after a recovery. A running member that finds none of the successive coordinators within 2 s joins again.
