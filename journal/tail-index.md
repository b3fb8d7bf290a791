# The index of a tail object

**Problem.** Each object listed the extents of its whole stream, so that a seal reads one index. That is 40 bytes for each partition with a write in about the last 15 minutes, up to 50 times a second:
164 kB per object on a leader of 3,300 partitions. The seal must still yield every stored end, since the metadata log no longer has them ([progress-reports](progress-reports.md)).

| Option | Verdict |
|---|---|
| The seal reads the sections of all objects | Up to 45,000 GETs in the path of an election |
| A complete index in every n-th object, and only the own sections between them | The seal reads n objects, and each of them can block it |
| Complete indexes in the metadata log | Brokers times partitions again |
| The changes since one complete index, the base | Two reads, but one old damaged object would block a seal, which it did not before |
| **The changes since the older of two bases** | Two reads, or three with damage |

An object is complete again once the indexes since the last complete one have listed as many extents, so on average an index has at most twice the extents of the partitions that were written since its older base.
A base must be stored under its own key: a confirmed key may exist only as a repetition in a later object (`WITHOUT_STORED_BASE` in the model). A trimmed base is not read, because segments have all that it lists.

In the simulator, a leader of one active and 20 idle partitions lists fewer than 2.5 extents per object instead of 21. If every partition is in every object, nothing changes.
