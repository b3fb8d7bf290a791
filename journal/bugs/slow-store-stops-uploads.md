# A slow store received no upload at all

**Found by** an independent tester (a model) of the remote tier: at 1 MB/s, 0 of 153 MB were uploaded in 152 s.

**Cause.** The timeout of a PUT assumed 256 KiB/s per connection. Concurrent parts shared less, so all timed out and started again.

**Options.**
- A timeout on missing progress: socket buffers and proxies take megabytes at once, after which the client sees nothing until the response.
- Less concurrency: six brokers with one part each still share less than the assumed rate, and one hanging PUT would block all others.
- Longer timeouts after every timeout: after a long outage, a hanging PUT would delay the backlog for about as long again.

**Fix.** `TransferTimeouts` triples the timeout of bodies of that size, up to 81 times, only if the store answers a HEAD and an empty UploadPart of an absent upload after the
timeout. A faster upload lowers it again. The HTTP client's socket timeout would still cut such a call, so these calls use a second client.

The first version probed with HEAD. An independent tester (a model) let only PUTs hang for 70 s, and the next upload came 126 s after the stall.
The second waited only 3 s for the UploadPart, which queues behind the other uploads, and so wasted a second timeout.

**Tests.** `SlowStoreTest`, `UploadTest.repeatsTimedOutUploadsWithinASecond` and `S3ObjectStoreFaultTest.keepsTheTimeoutWhileOnlyWritesHang`.

As an expected failure, `SlowStoreTest` had a guessed limit of two transfer times. The fix needed nearly all of that, since the first attempt and its buffered bytes use up one, so the limit became four.
That was too weak: with the growth of the timeouts disabled, one run finished in that time. The test now allows the bytes of two transfers, 9.0 MB, whatever the machine's load.
The fix sent 8.5 MB, and that run 14.0 MB. The simulated test bounds the idle time between the attempts.

**Cost.** The first timeout's bytes are sent twice. In an outage that drops packets, a failed PUT is reported up to 3 s later, and 15 s later if only writes hang. A stall that begins while the timeouts are extended ends only with those.

**Remains.** Conditional PUTs below 1 MiB keep the fixed timeout. Downloads have [their own fix](slow-store-stops-downloads.md).
