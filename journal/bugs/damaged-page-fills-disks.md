# One damaged manifest page filled the disks

**Found by** an independent tester (a model) of the remote tier. After a restart, a partition with a damaged page evicted nothing, and writes to other topics were refused.

**Cause.** A segment is evicted only after it was compared with its entry, and a log is evicted from its start. Without the page, the first segment blocked all later ones.

**Fix.** When nothing else can be evicted under disk pressure, a committed segment that a damaged page lists is copied to `retained/` and evicted, like the
last copy of a damaged object. The page cannot be rebuilt from footers, because its checksum covers the commit times.

**Test.** `UnreadablePageTest.acceptsWritesToAnotherPartitionDespiteADamagedPage`.

**Cost.** Those records are then readable only through `partition export`, until the page is put back. The copies take the local part of one page's segments until the operator deletes them.
