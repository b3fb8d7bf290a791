# A reversal omitted records after a recovery

**Found by** an independent tester (a model) of links.

**How it showed.** With `remote.ack.enable=false`, every broker's disk was lost during a reversal, with 5 records that the source had and the bucket lacked. Of 8 later records the source got the last 3, and `link reverse` succeeded.

**Cause.** The copy resumes by counting records, and the count in Tierlog had become lower than that in the source.

**Fix.** The source gets only records that the bucket has. After each poll, a ListOffsets request with a private timestamp waits for the upload of everything that is committed, which includes transaction markers.
The answer counts only if its leader epoch is the one from before the first fetch, because a new leader can store later records and still lack those in the consumer's buffer.
Switching `remote.ack.enable` on for the reversal was rejected: it changes the user's latency, and leaves the records from before the switch unprotected.

**Test.** `LinkTest.copiesBackEveryRecordAfterTheLossOfLocallyAcknowledgedOnes` fails without the fix.
