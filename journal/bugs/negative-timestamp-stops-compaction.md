# A timestamp before 1970 stopped a compaction

**Found by.** Two independent testers (models), of the remote tier and of the guards.

**Symptom.** Every pass of the partition failed with "Invalid message timestamp".

**Cause.** Produce accepts such a timestamp, but Kafka's header writer, which `BatchBuilder` uses, refuses it as a base timestamp.

**Fix.** The record keeps the base timestamp of its source batch, which `BatchBuilder` sets itself. A base of 0 was rejected, because it would change what Sarama reads.

**Test.** `CompactionTest.keepsAnUnusualTimestampApartFromOtherRecords` timed out for both such timestamps before the fix.

**Cost.** A second CRC for such a batch.
