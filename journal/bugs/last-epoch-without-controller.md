# Without a controller, a transaction at the last producer epoch never ended

**Found by** an independent tester (a model) of the coordinator.

**How it showed.** A KIP-890 producer reached epoch 32,766 while the controller was down. Its transaction could neither commit nor time out, and blocked `read_committed`.

**Cause.** The end of that epoch needs a new producer id, and a coordinator had none after its load until a request asked for one.

**Fix.** A coordinator with transactional ids requests a block when it loads. If it still has no id, it decides the transaction anyway, and fences the producer with the one epoch that
is left. Only the response, which carries the next identity, waits for a controller.

**Test.** `EpochExhaustionTest`. The tester's script raised the epoch on 50 connections at once, which the order of connections now refuses; a copy uses one.

**Cost.** One block of producer ids for each load of such a partition.
