# Many cold reads of one large batch ended a broker

**Found by** `ConsumerFanOutTest`, in a full run on a loaded machine.

**How it showed.** 100 consumers read one record of 16 MB from a segment file, and the broker halted without direct memory.

**Cause.** A read reserved the 1 MB that its consumer asked for, and was charged for the batch only after it had allocated it.

**Fix.** A read reserves the topic's `max.message.bytes` less 2 MiB, if that is more.

**Test.** `ConsumerFanOutTest.deliversOne16MbRecordOutsideTheTailCacheTo100Consumers` failed without the fix, but only in some runs.

**Cost.** Fewer concurrent cold reads of topics that allow batches above about 3 MB.

**What remains.** By the code, the reservation is still too small for large batches after `max.message.bytes` was lowered, and for many readers that ask for only a few bytes. Neither was run.
