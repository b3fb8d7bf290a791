# `partition recover` lost more than it announced and reported

**Found by** two independent testers (models), of the remote tier and of the operator's tools.

**How it showed.** With one damaged tail object, the command promised and reported a gap from offset 1,000 and exited with 0. 200 records were readable.

**Cause.** A replay that ended early moved the start of the gap by itself, and the command printed the planned gap.

**Fix.** Such a replay stops the recovery: the metadata records the offset, no gap is recorded, and the command names the range and exits with 1. Running it
again repeats the replay. `--skip-unreadable` also repeats it, and lets the gap start where it ends, but not below the offset that was shown. The command prints
the recorded gaps. Local segments that a replay replaces are first copied to `retained/`, because the replay may fail.

**Test.** `SimulatedTailTest.stopsARecoveryAtAnUnreadableObjectAndKeepsItsRecordsOnceItIsBack` and `UnreadableTailRecoveryTest` failed before the fix.
`startsTheGapAtADamagedObjectAndKeepsItsSuccessors` now checks the stop and gives the confirmation. Both testers' scripts were rerun with the new option added.

**Cost.** A recovery with a damaged tail object takes two commands.

**What remains.** The confirmed gap includes the intact tail objects after the unreadable one, whose records are [only exportable](purge-waits-for-skipped-tail.md).
