# A timed-out DeleteAcls removed a later binding

- **Found by** an independent tester (a model) of the fix for [a grant that survived its revocation](grant-overtakes-resolved-filter.md). It is a regression of that fix.
- **How it shows.** The controller is paused, and a DeleteAcls times out. Another client creates a matching binding 3 s later. After the pause that call succeeds, but the binding is absent: in 2 of 16 rounds, and in none of 12 before that fix.
- **Cause,** from the code. A change is dated with the committed cluster time, which keeps its value from before the pause until the first tick. The creation then counts as concurrent with the removal, whose second pass matches it. A Deny would be removed too.
- **Not only ACLs.** Every administrative change was ordered by that clock, which also stands still while the controllers have no quorum.
- **Fix.** A request carries its send time and its arrival on the broker's monotonic clock. The controller subtracts that wait from its own monotonic clock, on which it also dates the changes.
  Both clocks give a lower bound on the time between an arrival and a change, and the larger one counts, so no valid change is refused that the documented rule accepts.
- **Rejected.** Dating changes with the running cluster time covers no outage, and no pause above its step of 10 s. Computing the arrival's cluster time at the send would refuse every request that waits through an election shortly after any change.
  The monotonic clock alone misses a delay in the network, and the changes of earlier leaderships.
- **Test.** `SupersededRequestTest.keepsADenyAfterARemovalThatWaitedThroughAnOutageOfTheControllers` fails without the fix. It uses an outage, because after a pause the next tick races with the requests.
- **What remains.** A request that waits through two elections is compared with the changes between them by cluster time alone.
