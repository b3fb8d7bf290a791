# A topic's Deny did not cover its restored name

**Found by** an independent tester (a model) who followed suspicions from a reading of the code.

**How it showed.** A user with Allow for `*` and Deny for `payroll` read its 100 records after a restore that knew the topic only from its objects.

**Cause.** Objects do not store the name, and bindings were matched against `restored-TOPIC_ID`.

**Fix.** For such a name, `Permissions` applies only Allow bindings whose name or prefix starts with `restored-`.

**Test.** `PermissionsTest.allowsATopicOfUnknownNameOnlyThroughABindingForRestoredTopics` fails without the fix. In the tester's script the user reads nothing.

**Cost.** The operator must grant access to such a topic explicitly.
