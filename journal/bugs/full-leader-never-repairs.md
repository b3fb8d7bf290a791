# A leader with a full disk never repaired a segment

**Found by** the simulator, with the incident `FULL_DISKS`.

**How it showed.** The leader's first segment that was not uploaded was damaged. Both followers had it, but for five minutes nothing was repaired, uploaded or read from that segment on.

**Cause.** A repair without space waited for another ISR member to upload the segment. Only the leader uploads, and every disk was full, so the leadership stayed.

**Fix.** After 20 s of waiting, a leader repairs beyond the capacity's limit, as the only ISR member does at once.

**Test.** None of its own: seed 181 of the commit "Hedge the PUTs of a seal" fails without the fix.
