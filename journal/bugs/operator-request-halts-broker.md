# An unpaired surrogate in an operator request halted the broker

**Found by.** An independent tester (a model) of the limits and guards.

**Symptom.** DeleteHold with half of a surrogate pair in its name ended in "Halting the node after a fatal error".

**Cause.** JSON can escape such a string, but Smile cannot encode it. The exception reached the event loop of the metadata client.

**Fix.** `OperatorRequestScanner` refuses such strings and field names with `INVALID_REQUEST`. `RequestTable` also fails only the request that it cannot encode.

**Tests.** `AmplifyingRequestTest.refusesAnOperatorRequestWithAnUnpairedSurrogate` ended its broker before the fix. `RequestTableTest` fails without the second change.

**Cost.** None worth measuring.
