# Damage to `raft-meta.conf` went unnoticed, and damage to `raft-meta` stopped the controller

**Found by** an independent tester (a model) of the controllers' recovery fixes.

**How it showed.** With one flipped bit in a peer id of a standby's `raft-meta.conf`, `status` was healthy, but the quorum elected nobody after the
leader had stopped. When the damaged controller became the leader, it committed its list, and an intact controller stopped as a removed one. With a
flipped bit in a key of `raft-meta`, the controller exited at its start. Erasing the damaged directory repairs both. No metadata was lost.

**Cause.** Ratis stores both files without a checksum. The list of voters is checked only while the log still has its entry, and a parse failure
of the term file is a plain `IOException`.

**Fix of the second.** `RaftDirectory.checkTermFile` parses the term file, and a malformed one makes the controller rejoin.
`RaftFileIssuesTest.rejoinsWithADamagedTermFile` failed before that.

**Fix of the first.** `VoterFile` writes a checksummed copy after each write of `raft-meta.conf`, and compares the two at the start. A contradiction makes the
controller rejoin. A missing or damaged copy is written again, so directories of earlier releases open.
`RaftFileIssuesTest.detectsADamagedListOfVoters` failed before that, and `VoterFileTest` flips each bit.

**A failed attempt.** A crash between the two writes must not count as damage. The first rule required another index for that, and `InterruptedMemberTest` then lost a quorum of two:
a list that comes with a snapshot has no term, and is written again under the same index when its entry is applied. The rule now compares the voters.

**Cost.** Two more syncs for each election and change of the voters.

**Remains.** Damage that changes both the index and the voters and leaves a valid entry passes for such a crash, and so does a changed index in a list that came with a snapshot.
