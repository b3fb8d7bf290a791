# A user without permissions got brokers fenced through the operator API

**Found by.** An independent tester (a model) of the limits and guards.

**Symptom.** 18 connections that repeated a request of 8 MB with 2 million array elements caused 10 fencings in 20 s.

**Cause.** The shard decoded the whole JSON document before the authorization, without a limit on its tokens.

**Fix.** `OperatorRequestScanner` reads only the name of the operation before the authorization. A request then has at most 128 KiB and 1,024 tokens. The two operations that list partitions need Alter on the cluster, and have 2 MiB and 32,768 tokens.

**Tests.** `AmplifyingRequestTest.limitsTheSizeOfEachOperatorRequest` failed before the fix. `OperatorProtocolTest.authorizesBeforeItDecodesTheFields` covers the order.

**Cost.** An operator request is tokenized twice; not measured.
