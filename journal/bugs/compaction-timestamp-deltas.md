# Sarama read wrong timestamps after a compaction

**Found by.** An independent tester (a model) who checked the defects that other systems have reported.

**Symptom.** After one record with the timestamp -1, or one in microseconds, Sarama read the next 100 records in the year 58 or 58728.

**Cause.** `BatchBuilder` merged records under the timestamp of the first. Sarama ignores a negative base timestamp, and its deltas overflow at 292 years.

**Fix.** A record gets a negative base timestamp only if its source batch had the same one, and a delta above 100 years starts a new batch.

**Test.** `CompactionTest.keepsAnUnusualTimestampApartFromOtherRecords` failed before the fix.

**Cost.** Up to two more batch headers for each such record.
