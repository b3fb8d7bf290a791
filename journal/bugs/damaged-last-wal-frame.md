# Damage to the last WAL frame passes as a torn write (open without `remote.ack.enable`)

- **Found by** the developers, from the code.
- **How it shows.** A record is acknowledged, and all replicas stop within 40 ms, before a later frame is written and before the controllers or the bucket know the offset. If that frame is then damaged on every
  disk that takes part in the election, the offset is used again.
- **Cause.** A frame has one checksum, so a wrong bit and an unwritten sector look the same.
- **Fix.** With `remote.ack.enable`, now the default, the bucket witnesses every acknowledged record, so replicas that have dropped a frame are never an election's only witnesses.
- **Why it is not fixed without that setting.** No fix was built. WAL files are reused, so an unwritten sector holds arbitrary older bytes: each damaged frame of several sectors is also a possible torn one, and no rule can elect in one case and not in the other. Refusing an election whose witnesses have all dropped a frame would also refuse it after an ordinary power loss under load, where the replicas write the same batch at the
  same time; starting the nodes would then no longer be enough. Telling the two apart needs a checksum in each sector, and so another WAL format whose buffer is no longer the tail cache.
- **Test.** `LostTailIssuesTest.reusesNoOffsetAfterDamageToTheLastWalFrame` is expected to fail; `keepsARemotelyAcknowledgedRecordAfterDamageToTheLastWalFrame` passes.
