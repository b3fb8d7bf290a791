# A lost response orphaned a multipart upload

**Found by** CI, in `MultiNodeStoreTest`, and by an independent tester (a model) of the remote tier.

**How it showed.** The test waited in vain for the last incomplete upload to go. In a repetition that failed, the store's own log had two upload ids for one committed key.

**Cause.** The SDK repeated CreateMultipartUpload after a closed connection. The uploader abandons a key after a failed creation, but never saw that failure.

**Fix.** That call has no SDK retry.

**Test.** `S3ObjectStoreFaultTest.reportsTheLostResponseOfAMultipartCreation` fails without the fix.

**Cost.** A stale pooled connection makes that upload start again under a new key.
