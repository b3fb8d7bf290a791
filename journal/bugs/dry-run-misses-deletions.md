# A dry run announced no deletion for a change that removed records

- **Found by** an independent tester (a model) of the operator tools.
- **How it showed.** `cleanup.policy=compact` removed 999 of 1,000 records after "would delete no record".
- **Cause.** The preview only ran retention over uploaded segments.
- **Fix.** It also lists upper bounds for compaction, and for retention of records that are not uploaded.
- **Test.** `TopicDryRunTest`, not run without the fix.
