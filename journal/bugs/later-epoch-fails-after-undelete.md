# After an undelete into a reused name, a producer with a later epoch got a sequence error

- **Found by** an independent tester (a model) of the clients.
- **How it showed.** A topic was deleted, created, deleted, and the first one undeleted. A producer that had raised its epoch meanwhile, as after a timed-out record, got `OUT_OF_ORDER_SEQUENCE_NUMBER`, which is fatal for librdkafka.
- **Cause.** [The earlier fix](undelete-after-name-reuse.md) admitted any first sequence only in the epoch of the producer's last batch. A later epoch had to start at 0, but its first batches were in the other topic.
- **Fix.** A later epoch is admitted in the same way, once, and only for the producer's oldest batch. An earlier epoch is still fenced.
- **Test.** `ProducerTableTest.admitsAnySequenceOfALaterEpochOnceAfterARename` failed before the fix.
- **Cost.** A true gap before a producer's first batch after a rename is not reported in a later epoch either.
