# `partition recover --all` started over after each store error, and took one partition at a time

**Found by** a developer (a model), in the logs of a history check that had nearly exceeded its stall limit.

**How it showed.** With 12% of the store's calls failing, no partition was recovered for 55 s after the brokers had returned, and every client stalled for 60 to 81 s of the 90 s allowed. Without errors, the command took about 0.3 s for each of 50 partitions, twice.

**Cause.** The command first asks for the copies of every partition, and then recovers each. For both requests the controller lists the bucket, and it does not repeat that listing. One failure in the first loop ended the command, so that the operator had to start again, and with enough partitions it would never finish. Both loops were sequential.

**Fix.** `RecoveryRequests` repeats a request for 10 s while the controller cannot use the store, and sends the requests of up to 32 partitions at a time.

**Test.** `ManyPartitionsRecoveryTest`; both of its tests failed before. With listings of 500 ms, the 48 recoveries took 51 s before and 2 s after (one run each).

**Cost.** In a store outage, or with an unreadable object, the command reports the error 10 s later.
