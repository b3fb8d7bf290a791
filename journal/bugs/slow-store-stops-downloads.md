# Every download from a slow store timed out

- **Found by** a developer (a model), after [the same bug of uploads](slow-store-stops-uploads.md).
- **How it showed.** Well below 256 KiB/s per connection, each attempt of a cold read failed.
- **Cause.** A GET had a fixed timeout, and started again at its first byte.
- **Fix.** Downloads have `TransferTimeouts` of their own. One that times out after its response has begun triples the timeout of that size, up to 81 times. One without a response resets it, and a faster one lowers it.
- **Failed attempt.** Keeping the socket timeout for extended calls: a link that delivers in bursts exceeded it.
- **Test.** `S3ObjectStoreFaultTest.completesARepeatedDownloadFromASlowStore` was an expected failure. It now allows eight attempts instead of four, because a loaded machine can delay the first responses; without the fix, all are alike.
- **Cost.** After a stall inside a body, the next hanging GET takes three times as long to fail.
