# Damage to `raft-meta.conf` goes unnoticed (open), and damage to `raft-meta` stopped the controller

**Found by** an independent tester (a model) of the controllers' recovery fixes.

**How it showed.** With one flipped bit in a peer id of a standby's `raft-meta.conf`, `status` was healthy, but the quorum elected nobody after the
leader had stopped. When the damaged controller became the leader, it committed its list, and an intact controller stopped as a removed one. With a
flipped bit in a key of `raft-meta`, the controller exited at its start. Erasing the damaged directory repairs both. No metadata was lost.

**Cause.** Ratis stores both files without a checksum. The list of voters is checked only while the log still has its entry, and a parse failure
of the term file is a plain `IOException`.

**Fix of the second.** `RaftDirectory.checkTermFile` parses the term file, and a malformed one makes the controller rejoin.
`RaftFileIssuesTest.rejoinsWithADamagedTermFile` failed before that.

**The first is not fixed.** It was reported too late for a tested change of the stored files, and none was attempted. A checksummed copy of the voters
beside the snapshot should close it. `RaftFileIssuesTest.detectsADamagedListOfVoters` is expected to fail.
