# A new active controller forgot a revocation without a match

- **Found by** an independent tester (a model) of the fixes to ACLs.
- **How it showed.** A grant timed out on a paused broker, and a revocation through another broker succeeded without a match. The controllers restarted, the broker resumed, and the grant took effect.
- **Cause.** A leadership refuses the requests that arrived before the last change of its predecessors. Only audited changes counted, and a removal without a match is not audited.
- **Fix.** Every change of ACLs in the metadata log counts.
- **Test.** `SupersededRequestTest.refusesAGrantAfterARevocationThatFoundNothingInAnEarlierLeadership` fails without the fix.
- **Cost.** After such a revocation and a change of the active controller, other requests that had arrived over 1 s before it get a retriable error, as after any other change.
