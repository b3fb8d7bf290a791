# A sequence error after the broker's own refusal duplicated records

**Found by** two independent testers (models), of replication and of remote acknowledgement.

**How it showed.** With a stalled follower or in a store outage, an idempotent librdkafka producer stored records twice.

**Cause.** Batch N was appended but not acknowledged, N+1 got a retriable refusal, and N+2 got `OUT_OF_ORDER_SEQUENCE_NUMBER`. On that error librdkafka raises its epoch, and sends N again as a new batch.

**Fix.** A gap gets a retriable error, until the same sequence arrives again with no earlier batch of its producer in between. Clients retry in order, so only then is the gap real. Recording refusals instead would miss those of
another leader epoch or broker.

**Test.** `SimulatedIdempotenceScenariosTest.reportsASequenceGapOnlyWhenNoEarlierBatchIsRetried` fails without the fix. Tests that expected the error at once now expect it in the second attempt.

**Cost.** One more retry before a real gap is reported, and one hash lookup for each idempotent batch while a shard has an unconfirmed gap.
