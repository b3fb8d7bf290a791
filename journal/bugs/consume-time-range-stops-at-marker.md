# `consume` with times omitted the records of transactions

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** For a backfill written in transactions, `--from` and `--to` printed 0 of 120 records.

**Cause.** ListOffsets matches markers, as in Kafka, and they have the time of the commit. Both times resolved to the first marker.

**Fix.** `consume` reads on from that offset to the first record at or after the time. Skipping markers in the broker was rejected: the stored maxima include them, so one ListOffsets request would scan a whole backfill.

**Test.** `ConsumeCommandTest.resolvesTimesToRecordsInsteadOfMarkers` fails without the fix.

**Cost.** One more fetch for each time, and in a backfill a read of the records before it.
