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

## Deferred deletions

**Problem.** Purged records stayed in the bucket in two ways: a PUT that had failed [took effect after the deletion](bugs/late-put-restores-purged-object.md), or a restore
[found an object that never joined the chain](bugs/purge-leaves-replaced-objects.md). In both, one deletion of each entry of the chain is not enough.

**Design.** `RemoteLog.deferredDeletions` lists such objects with their end offsets. An object enters the queue when its offsets are removed, and is deleted repeatedly for 6 hours,
like an aborted upload. So it is never deleted earlier than the chain's own copy, and holds and the pause after a restore apply to it. An upload reports a failed PUT before its commit;
that entry expires after 6 hours. At 1,024 such entries in a partition the report is refused, and the upload starts again under a new key. The first limit was 64, from 24 segments in 6 hours
by default. It overlooked backlogs: one of 2,000 small segments, with every fifth PUT failing, wrote 444 objects more than it needed.

**Cost.** One more metadata entry for each object with a failed PUT, and its key in the metadata for up to 12 hours. A store that fails a share of its PUTs for hours adds that share of all small segments.

The other options were rejected by reasoning, except the first:

| Option | Why not |
|---|---|
| A new key after each failed PUT | Tried before: 19 of 2,000 objects were written twice, and each error kept a key in the metadata. It was used for timeouts alone, which the new design replaces |
| List the bucket after each purge | A partition's keys have no common prefix: 75,000 requests at 75 million objects, for each repetition |
| Repeat every deletion of a purge | Each purged segment would stay in the queue for 6 hours, and the entries of a deleted page are unknown |
| Only multipart uploads, which cannot complete late | Three requests and round trips for each small segment, and it does not cover the restore |
| Delete a replaced object at once | Its replacement may be shorter or may be lost, and a restored cluster deletes nothing |
| Add the entry when applying the record that drops a detached segment | Logs of 0.2.0 have such records. Their replay would assign other deletion ids than the confirmations in those logs name |

**What remains.** A PUT that takes effect more than 6 hours late. A repair whose PUT is in flight at the purge, since it reports only after it has succeeded. A late PUT of a manifest page, which holds no records.
A late PUT of a segment that compaction has removed from a page is deleted only if its offsets are removed before its entry expires. A restore from a snapshot that precedes the report.
