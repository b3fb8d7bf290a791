# Slow listings and other stores

An independent tester (a model) compared the code with what stores document, and ran it on a local model of each difference. No real cloud store was contacted, then or for this work.

## Listings

**Problem.** When listings of a tail stream took 45 s, as behind the delete markers of a versioned bucket, no partition had a leader for 120 s after a restart. Reading the code showed three more listings on
that path: the controller's check of its generation before every snapshot and seal, a broker's search for the bucket's marker, and a writer's check after a 412. On a directory bucket the last one stopped a leader for good.

| Option | Result |
|---|---|
| `StartAfter` at the trim, alone | Avoids the markers of tail objects, but not a store whose listings are slow as such, nor the 30 pages of a ten-minute stream. It is part of the design |
| Only reads of single keys | Cannot see past 16 consecutive lost objects, so a recovery would miss a loss that a listing shows. About 100 calls for each seal instead of one |
| Give the listing up after 1 s, and then read keys | Built first, and wrong. With 2.4 s for each call, the seal made no progress for 3.4 s, so an election that does not depend on the store stopped waiting for it, and an offset was used twice. `LostTailIssuesTest.waitsForTheSealsOfASlowStore` caught it |
| **Start the reads after 1 s, and take the first result** | Chosen. A normal store sees no new call. The reads double their distances, and a second listing from their result has 1 s to find objects beyond lost ones |
| Skip the generation's listing when it is slow | It is the only evidence of a quorum that was rolled back together with its brokers |
| **A pointer to the newest snapshot** | Chosen. A late PUT can only make it older, so it never halts a quorum wrongly. It is written every 2 s at most, because Google's store and R2 allow one write of a key per second |

With 45 s for every listing that covers a stream's first key or the snapshots, three partitions accepted writes 7 s after the brokers were started (one run, real processes). `SlowListingTest` blocks every listing.
The deletion of trimmed objects lists from the previous trim, and from a running stream's first key only every ten minutes, for late PUTs.

**What remains.** If listings are slow *and* the store has lost 16 consecutive objects, a seal can end at that loss. A rollback of under 2 s is not in the pointer; the periodic listing finds it later.
A new cluster has no pointer, so its first start waits for a listing. So do deletions, `verify`, `restore` and `partition recover`.

## Google Cloud Storage

The first guess was one more header, `x-goog-if-generation-match: 0`. Several users report that the store answers that with `ExcessHeaderValues`, because an AWS signature needs `x-amz-` headers and the two families cannot be mixed.
Its documentation describes the V4 signature `GOOG4-HMAC-SHA256` for `x-goog-` headers with the same HMAC key. So every request is translated and signed that way, in about 130 lines. Google's client library would have been a second
implementation of the store interface, with its own timeouts. The documentation also has DeleteObjects, `list-type=2` and `x-goog-hash` for parts.

The model in `GoogleStoreModel` has the same author as the signer, and no published test vector for a signed header was found. A misreading that both share would show at the first start, as `SignatureDoesNotMatch`.

## The other claims

| Claim | Checked against | Outcome |
|---|---|---|
| Directory buckets list out of order, and only by directory | The S3 User Guide, "Differences for directory buckets" | True. Refused by name, and by the bucket check. `verify` and the deletions need the order |
| R2 has CRC32C only as a composite checksum | R2's page "S3 API compatibility" | True, but the table may describe only multipart uploads. A refused header now stops the node at its start |
| MinIO ignored the condition without a read quorum | Its issue 21603 and pull request 21653 | True. No check can find it: repeating it would only sample the outage |
| Ceph needed fixes | Its pull requests 69991 and 71584 | True, and they continued in 2026 |
| SSE-KMS without a bucket key calls KMS for each PUT | The S3 User Guide and its API reference | True. The manual says to enable the key |
| Azure has no S3 API | Only third parties, who all use a gateway | Refused by its host name |
| The SDK refreshes credentials inside a call | Not checked again | The provider now refreshes in the background. That is untested, since it needs a credential service |

A node stops only if two checks in a row find the store unsupported, and only for an explicit refusal: an outage must not stop a broker that can serve its disks. A broker cannot know whether any topic
needs the conditional PUT, so only a controller stops for that, and `status` reports the rest.
