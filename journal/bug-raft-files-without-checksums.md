# Damage to `raft-meta.conf` goes unnoticed, and damage to `raft-meta` stops the controller (open)

**Found by** an independent tester (a model) of the controllers' recovery fixes.

**How it showed.** With one flipped bit in a peer id of a standby's `raft-meta.conf`, `status` was healthy, but the quorum elected nobody after the
leader had stopped. When the damaged controller became the leader, it committed its list, and an intact controller stopped as a removed one. With a
flipped bit in a key of `raft-meta`, the controller exits at its start. Erasing the damaged directory repairs both. No metadata was lost.

**Cause.** Ratis stores both files without a checksum. The list of voters is checked only while the log still has its entry, and a parse failure
of the term file is a plain `IOException`.

**Not fixed.** Both were reported too late for a tested fix, and none was attempted. A checksummed copy of the voters beside the snapshot, and a
parse of the term file in `RaftDirectory.checkTermFile`, should close them.

**Tests.** Both tests of `RaftFileIssuesTest` are expected to fail.
