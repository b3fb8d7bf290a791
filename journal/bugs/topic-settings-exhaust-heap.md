# Topic settings exhausted the heap of every broker

**Found by.** An independent tester (a model) of the limits and guards.

**Symptom.** After 1,850 topics with long lists of throttled replicas, or 160 with numbers padded by zeros, all 1 GiB brokers ended, and again at each start.

**Cause.** One value was limited to 32,768 characters, but the total had no limit.

**Fix.** `TopicSettingsBudget` charges what exceeds 1.5 KiB in each topic to 1/64 of the smallest heap. So that an affected cluster starts after the upgrade, the decoder of metadata versions 1 and 2 replaces each long value by a short one with the same effect. A list of throttled replicas, which has no effect, becomes `*` above 256 characters. New values are stored as given, because tools compare what they read with what they set.

**Tests.** Both tests of `TopicSettingsBudgetTest` failed before the fix. Two clusters whose brokers 5e2e89d8 had ended, one for each kind of value, started after the upgrade and served all 100 records.

**Cost.** A change that adds large settings can visit every topic once. A long list of throttled replicas does not survive the upgrade.
