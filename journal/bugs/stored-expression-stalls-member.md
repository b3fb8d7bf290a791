# After the upgrade, a member with a large regular expression got neither records nor an error

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A KIP-848 member that had subscribed to `^(events|x[a-z]{1,900})` under 0.1.0 lost its partitions, in a stable group.

**Cause.** `SubscriptionIndex.restoreEntry` dropped the refusal of a stored expression above the new limit, and heartbeats do not repeat the expression.

**Fix.** The entry keeps the refusal. The member's next heartbeat gets `INVALID_REQUEST` with the limit, and the member is removed. A new subscription above the instruction limit gets that error too.

A first attempt answered `INVALID_REGULAR_EXPRESSION`, which librdkafka 2.14 did not report to the application. A second changed the error only for stored members; the tester's script then failed in one of two runs, presumably because the member missed that one response and joined again.

**Test.** `SubscriptionIndexTest` failed before the fix.

**Cost.** None.
