# A new leader served records at once that the bucket lacked

**Found by** an independent tester (a model) of the fix for [read records that were lost](read-record-is-lost-on-working-store.md).

**How it showed.** After a restart of all brokers, or a controller outage and a failover, tail PUTs failed from the election on. A new record was readable after 0.6 to 2.4 s instead of 5 s.

**Cause.** A new leader dates its first backlog from the last stored offset that was reported to the controller. That includes records that are stored without a report, and the time without a leader, so its first upload was overdue before it began.

**Fix.** The 5 s count from the start of the leadership at the earliest. The reported recovery point is unchanged.

**Test.** `WitnessedReadTest.waitsForTheUploadOfANewLeaderFor5Seconds` fails without the fix.

**Cost.** Each change of leader during a store outage pauses the partition's live consumers for another 5 s.
