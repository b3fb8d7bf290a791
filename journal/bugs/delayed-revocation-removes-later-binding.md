# A timed-out DeleteAcls removed a later binding (open)

- **Found by** an independent tester (a model) of the fix for [a grant that survived its revocation](grant-overtakes-resolved-filter.md). It is a regression of that fix.
- **How it shows.** The controller is paused, and a DeleteAcls times out. Another client creates a matching binding 3 s later. After the pause that call succeeds, but the binding is absent: in 2 of 16 rounds, and in none of 12 before that fix.
- **Cause,** from the code. A change is dated with the committed cluster time, which keeps its value from before the pause until the first tick. The creation then counts as concurrent with the removal, whose second pass matches it. A Deny would be removed too.
- **Why the fix stays.** Without it, a revocation reported success and left the grant in 8 of 8 rounds. Here the call has reported an unknown outcome.
- **Not attempted.** Dating changes with the running clock. Arrival times are also too old after such a pause, so it would refuse further valid changes.
- **Test.** None. In the simulator, a request from during the pause ended with its session, and a repeated one was dated correctly.
