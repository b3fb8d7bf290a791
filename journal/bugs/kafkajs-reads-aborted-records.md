# KafkaJS received aborted records

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** Two transactions overlapped, and the later one aborted first. KafkaJS delivered all 100 records of the other.

**Cause.** A fetch listed aborted transactions by marker. KafkaJS takes at most one entry for each record, and only the next one.

**Fix.** The list follows the order in which the transactions first appear in the response, and omits those that do not appear. Sorting by first offset is not enough: when a fetch starts inside several transactions, KafkaJS would still
take the wrong one at the first record.

**Test.** `AbortedTransactionOrderTest` fails without the fix.

**Cost.** One pass over the batch headers of a response that has aborted transactions.

**What remains.** KafkaJS takes any record whose key is four zero bytes for an abort marker, and delivers it and the rest of its transaction. That test precedes its use of the list, so no list can prevent it; [another attempt](kafkajs-zero-key.md) failed.
