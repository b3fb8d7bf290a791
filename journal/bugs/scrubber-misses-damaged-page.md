# The scrubber missed a damaged manifest page

**Found by** an independent tester (a model) of the remote tier.

**How it showed.** With one flipped bit in a page, `status` was healthy after 11 passes. After local retention and a restart, none of 3,600 records was
readable.

**Cause.** `ObjectCheck` took its entries from the page cache.

**Fix.** Each check of an object in a page downloads that page. A damaged page is recorded like a [damaged object](eviction-forgets-damaged-objects.md) for
all its offsets, and is rewritten from the cached entries if they encode to its committed checksum.

**Test.** `ScrubberTest.rewritesADamagedPageFromItsCachedEntries` failed before the fix.

**Cost.** One further GET for each checked object in a page, outside the scrubber's rate.

**What remains.** A damaged page that the cache lacks is reported, and not rebuilt from the footers.

**Expected to fail.** `RemoteReadIssuesTest.servesTheSegmentsOfALostManifestPage`.
