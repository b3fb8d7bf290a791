# Damage in the leader's memory reached every copy of a compressed block

- **Found by** the developers, from the code.
- **How it showed.** Only in a test. A bit that changed between the verification of the batches and the checksum of their compressed block passed every later check, because followers and uploads copy
  such a block without decoding it.
- **Cause.** The checksum was computed from bytes that nothing had verified.
- **Fix.** The encoder computes the checksum first, then decodes the block, compares it with the batches and verifies those. On a mismatch it stores them uncompressed. One decoding in the encoder covers the
  followers and the upload, which would otherwise need one each.
- **Test.** `BlockMemoryDamageTest` failed for 4 of its 5 positions before the fix. It replaces a test that gave a follower a damaged block with a matching checksum, which no leader produces any more.
- **Cost.** One decompression of each compressed block, on the write path for large writes. That took 1.7 ns per byte in `compressed-segments.md`; the effect on throughput is not measured.
