# The deletion queue

**Problem.** Every broker holds the whole metadata image, so it cannot list each expired segment of a manifest page. Deletions
are retried after crashes, and upload requests can arrive late and twice.

- Objects enter the queue when a record is applied, not through records of their own. Deleting a topic is one small record,
  whatever its size, and no code path can remove an object from a chain without queueing it.
- One item for "a page and its entries" was rejected: after a crash, a missing page could mean either completion or damage, and a
  page that was replaced could be deleted before an earlier item had read it. The entries and the page are two items, and the page
  is withheld until every item that reads it is confirmed. Items can then run in any order.
- Idempotent `BeginUpload` is not enough. A late duplicate could reopen a committed object, which the next epoch change would
  abort and delete. A segment below the remote end is therefore refused, and so is an aborted id until its second deletion.

`DeletionPropertyTest` repeats old requests and loses confirmations against a model of the bucket. Without the withheld page it
fails at seed 0; without the check against the remote end, at seed 2.

The image uses persistent collections. Applying a change of one partition took 0.3 µs with 30,000 partitions after JIT warm-up
(1.2 to 2.5 µs in the earlier rounds with 3,000; one JVM, shared AMD EPYC machine at load 23).
