# A failure to apply the metadata log during a stop blocks that stop (open)

**Found by** a developer (a model), when `InterruptedMemberTest.firstJoinerAfterARestoreIsKilled` hung on a loaded machine.

**How it shows.** The stop of a member waited for Ratis's `StateMachineUpdater` thread, which had been spinning for 20 minutes.

**Cause.** A stop of Ratis 3.3.0 waits until that thread has applied every committed entry, unless it has failed before. If it fails afterwards, it tries again without end.
The test's simulated kill failed each later change of a directory, also on that thread, and then stopped the member. A delay of 0.5 s before each such failure made the hang repeat.

**The test** now lets that thread's steps succeed after the kill. It still copies the disk at the same step, and still fails every Raft call; that thread sends nothing. With the same delay, all its cases end.

**What remains.** From the code: a real controller whose disk or entry fails in that thread during its stop, or just as a failed start is being closed, has to be killed. While it runs, such a failure ends the process.
No fix was attempted, and no test shows it, because the thread cannot be ended.
