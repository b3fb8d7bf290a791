# The S3 client and the fault proxy

## Problem

Uploads and cold reads share a broker's two cores with the live path, so the client's CPU per byte matters. The callers also need
each call to end, and to know that the client no longer touches their buffer.

## Client

The synchronous SDK client with Apache HttpClient 5 runs each call on a virtual thread, and ranged GETs on
[low-priority platform threads](replay-rebuild.md). A call's future completes after its thread
has left the SDK, which gives the buffer guarantee without a copy.

| Question | Options | Choice |
|---|---|---|
| Payload signing over HTTP | The SDK signs the payload over `http` even when told not to. An earlier trial measured 1.6 CPU-s per GB with signed chunks and 0.9 with an unsigned payload and a precomputed CRC32C | Unsigned. The signer is given the request without its payload, and the checksum header is signed. This also avoids the chunked encoding that Garage refuses |
| Retries | The SDK's three attempts with backoff, or none | One immediate retry on a closed connection. Everything else goes to the caller, which already has a backoff and knows whether the work is still needed |
| Timeout | Fixed, or by size | 15 s plus the body at 256 KiB/s, and 30 s of silence. A higher floor would fail every transfer on a congested link, and retries would then use all of its bandwidth |
| Creation | At start, or on the first call | The first call, so that loading the SDK does not delay a restart |

Wrong guess: one retry covers stale pooled connections. After eight racing conditional PUTs, MinIO had closed the seven losers'
connections without a `Connection: close`, and the next three calls each failed on two dead connections. Conditional PUTs now ask
for their connection to be closed.

## Review against S3's documented behavior

The SDK's classes named here were read in version 2.59.7, except the two marked with \*, whose source jars were not available; those
were read in the SDK's repository, at another commit. Nothing was run against Amazon S3 itself.

| Fact | What the client does | Test |
|---|---|---|
| The SDK adds its own retry conditions unless `useClientDefaults` is false (`AwsDefaultClientBuilder`, `RetryableStage`) | Sets it to false, so a 500 or a 503 reaches the caller after one request | `S3ResponseTest` |
| A call's timeout interrupts its thread and spans all attempts (`ApiCallTimeoutTrackingStage`) | Reads the body inside a response transformer, so that the timeout covers it | `S3ObjectStoreFaultTest` |
| A 200 can have an error body, which the SDK raises for operations without a streamed result (`AwsS3ProtocolFactory`\*) | Also requires a field of each result: the SDK takes an empty body for success | Both |
| A repeated completion can get `NoSuchUpload`; a HEAD's 404 has no body, and the SDK names it `NoSuchKey` (`ExceptionTranslationInterceptor`\*) | Resolves it with HEAD | `ObjectStoreContract` |
| Listings have pages, and can be invalid XML | Follows tokens and markers, and fails on a truncated page without one | `S3ResponseTest`, `ObjectStoreContract` |
| DeleteObjects has a result for each key | Counts only a key with its own positive result | `S3ResponseTest` |
| A conditional PUT gets 412, also on a retry of its own success, or 409 | A 412 makes `restore` claim the next generation, which only skips a number. A 409 is a failure | `S3ResponseTest`, `ObjectStoreContract` |
| A range has no checksum, and some stores ignore checksum headers | Relies on the object's own checksums | `S3ResponseTest`, `MultiNodeStoreTest` |

The review found one defect. The SDK's paginator for multipart uploads took an empty 200 for the last page, so the clean-up would have
skipped uploads, and it repeated the first page forever if a truncated page had no marker.

## Proxy

Benchmarks put the proxy in front of the store, so it must not be their limit. Each connection is a virtual thread with blocking
sockets, which makes every fault a few sequential lines. Netty's HTTP codec parses, and bodies pass as slices of the direct buffer
that they were read into. An asynchronous Netty pipeline was not built, since this one was fast enough.

Measured with the proxy pinned to two cores, 30 ms of injected latency and the embedded store on tmpfs, on a 32-core machine with a
load average of 40 from other jobs. Four rounds in one JVM; the first includes warm-up.

| | GB/s | Proxy, CPU-s per GB | Client, CPU-s per GB |
|---|---|---|---|
| 16 MiB PUT, 8 at a time | 0.18, 1.01, 1.19, 1.46 | 2.06, 1.00, 0.61, 0.63 | 7.29, 1.25, 1.12, 1.15 |
| 4 MiB ranged GET, 32 at a time | 0.62, 1.67, 1.61, 1.90 | 1.38, 0.86, 0.81, 0.86 | 2.47, 1.40, 1.40, 1.32 |

The client's figures include the JIT compiler's threads. Signed and unsigned payloads were not compared again here.
