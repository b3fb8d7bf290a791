# Damage to the last WAL frame passes as a torn write (open)

- **Found by** the developers, from the code.
- **How it shows.** A record is acknowledged, and all replicas stop within 40 ms, before a later frame is written and before the controllers or the bucket know the offset. If that frame is then damaged on every
  disk that takes part in the election, the offset is used again.
- **Cause.** A frame has one checksum, so a wrong bit and an unwritten sector look the same.
- **Why it is not fixed.** No fix was built. Refusing an election whose witnesses have all dropped a frame would also refuse it after an ordinary power loss under load, where the replicas write the same batch at the
  same time; starting the nodes would then no longer be enough. Telling the two apart needs a checksum in each sector, and so another WAL format whose buffer is no longer the tail cache.
- **Test.** `LostTailIssuesTest.reusesNoOffsetAfterDamageToTheLastWalFrame` is expected to fail.
