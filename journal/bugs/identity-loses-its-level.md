# A controller's identity file lost its feature level, or its removal

**Found by** a reviewer (a model), from the code, and reproduced by an independent tester (a model).

**How it showed.** A leader that removed itself from a finalized cluster left a directory of level 4, although its log had entries of level 5. The previous release would have opened that log while no controller answered.
By the code, a finalization during the removal could also overwrite the note that keeps a removed controller from joining again.

**Cause.** Two objects wrote the file, each from its own copy of the level and of the content.

**Fix.** One synchronized `RaftDirectory` owns the file. It reads the level when it changes the content, and the content when it raises the level.

**Tests.** `RatisConsensusLogTest.removedLeaderKeepsTheFeatureLevelOfItsDirectory` fails without the fix. `RaftDirectoryTest` has the other two orders.
