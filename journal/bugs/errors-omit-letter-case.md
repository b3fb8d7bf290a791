# Errors did not name a wrong letter case, and `status` advised a missing command

**Found by** an independent tester (a model).

**How it showed.** `sasl.mechanism=scram-sha-512` and the key `Security.Protocol` in `--command-config` gave errors without the cause. `status` advised `tierlog group delete`.

**Cause.** Kafka's clients ignore unknown keys, and look a mechanism up by its exact name. The advised command was never written.

**Fix.** Commands refuse a known key in another letter case and a mechanism that is not in upper case, and print the right spelling. `status` names `kafka-consumer-groups.sh --delete`.

**Test.** `AccessErrorReportingTest.namesALowercaseMechanism`, `namesACapitalizedKey` and `ClusterStatusTest.advisesOnlyExistingCommandsForFullGroupCapacity` failed before the fix.

**Cost.** A file with such a key, which had no effect, is now refused.
