# A user could lock another's transactional id out of a partition

**Found by** an independent tester (a model) of the guards.

**How it showed.** A user with Read and Write on a topic took a producer id from a fetched batch, and wrote one batch that was not transactional, with that id and epoch 32,767. The owner was fenced
in that partition, also after restarts.

**Cause.** A partition refused such a batch only while the producer had an open transaction. It could not tell otherwise that the id belonged to a transactional id.

**Fix.** Coordinators set bit 47 in the producer ids that they assign, and a partition refuses a batch with that bit unless it is transactional, which needs the coordinator's confirmation.
Comparisons by allocation order clear the bit. An id of an earlier release is replaced at its next InitProducerId.

**Test.** `DataProtocolTest.refusesPlainBatchWithIdOfTransactionalProducer`.

**Cost.** One bit test for each batch.

**What remains.** The ids of idempotent producers have no owner, as in Kafka. Such a producer gets a new id when it restarts.
