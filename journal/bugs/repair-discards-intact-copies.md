# A repair made followers delete the only intact copies

**Found by** an independent tester (a model) of replication.

**How it showed.** With one flipped bit in a different record of each replica's open segment, both followers deleted their segment within 0.4 s of a read. None
of 40 records was served, and the partition refused writes.

**Cause.** The leader's repair read the followers' files, which exposed their damage. A follower cannot repair an open segment, so it truncated it without
knowing whether the leader could supply it. The path for a truncation that damage prevents did the same. A repair also failed if each source had damage anywhere
in the same range of about 1 MiB, and then deleted what it had copied.

**Fix.** Before either truncation, the follower has the leader read and verify those offsets on its disk. Until that succeeds it keeps its file and serves
repairs; with an open segment it also keeps following. A source returns the intact batches before a damaged block. A repair uses the batches of its own file
where no other replica has them, and keeps its progress while it waits for a source.

**Test.** Both tests of `SegmentRepairScenariosTest` timed out before the fix. The truncation path has no test of its own.

**Cost.** A follower with a damaged open segment receives it twice, and stays in the ISR during the first transfer.

**What remains.** Damage of the same block or index interval on every replica is not repaired, even where the flipped bits differ. The files are kept. Tail
objects are no source for a repair.
