# A retired machine took the `node.id` of its running replacement

- **Found by** an independent tester (a model) of the operator's procedures.
- **How it showed.** Three brokers were replaced by new machines with their ids, and the retired ones booted under load. They took the ids, and the replacements exited.
  After the operator had swapped them back, a recovery gave up 942 acknowledged records in 1 of 2 runs.
- **Cause.** The latest registration always won. The retired machines could then form the ISR, so the replacements' disks lacked the later records.
- **Fix.** `RegistrationGuard` holds a registration until the registered process is fenced or stopping, and refuses it if that process still sends heartbeats after three broker timeouts.
  A process with the same directory id, which is a restart or a copy of the disk, waits only while the registered one has a recent heartbeat.
- **Test.** `RetiredMachineTest` (also across a change of the active controller) and `FailureDetectionTest.refusesASecondProcessWithTheIdOfARunningBroker` failed before the fix.
  They replace a test of the decision alone, which cannot see heartbeats. The test of a superseded process now cuts that process off first.
- **Cost.** A replacement whose predecessor vanished without closing its connection waits up to one broker timeout. The old process must be stopped before its replacement starts.
- **What remains.** A retired machine that boots while its replacement is stopped gets the id. It counts as an old disk and catches up, and the replacement's start then fails with the address of that machine.
