# librdkafka skipped the records of a stored second gzip member

- **Found by** the developers; see [batch-validation.md](../batch-validation.md).
- **How it showed.** 0.1.0 accepted a batch with several gzip members. It was served as stored, and librdkafka delivered only the records of the first, without an error.
- **Cause.** The later validation covers only new writes.
- **Fix.** A cold read searches each gzip batch for a second magic number. If it has one and is not a single member, the reader gets it compressed again as one. The stored bytes stay, so replicas and objects keep their checksums.
- **Test.** `RemoteHistoryIssuesTest.servesNoBatchWithASecondGzipMember` was an expected failure, and now also compares the records.
- **Cost.** A cold read with gzip batches takes one more task on a cold thread, which scans their bytes; not measured.
- **What remains.** Reads from the tail cache are not converted. By the code, it can hold such a batch only if the first start after the upgrade replays it from the WAL, or copies it from the leader.
- **Restricting the search to data of 0.1.0 was rejected.** Nothing stored tells it apart. The format version of an object or a segment does not, because later releases upload, copy and compact the old batches.
  Topics and clusters do not record the release that created them, and a new field would also have to be right for the topics that a restore rebuilds from objects or disks. A wrong value would make librdkafka skip records silently.
  A read without a gzip batch pays only one pass over its batch headers.
