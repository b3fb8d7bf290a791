# `partition recover` reported a stall during a long replay

**Found by** reading, when `remote.ack.enable` became the default, and then shown by the test below.

**How it showed.** The command exited with 1 and "has made no progress for 60 s", while the broker was replaying tail objects.

**Cause.** Only an uploaded segment counted as progress. With `remote.ack.enable`, one segment can be spread over tens of thousands of tail objects, each of which takes two GETs.

**Fix.** After 60 s without an upload, the command compares the end offsets of the kept logs with those of its previous check, and continues if they differ.

**Test.** `SlowReplayTest`, which failed with that message without the fix.

**Cost.** A recovery that does stall is reported after 120 s instead of 60.
