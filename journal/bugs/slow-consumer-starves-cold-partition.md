# A slow consumer never got its lagging partition

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** A consumer of a live and an old topic that needed 5 s for each poll got at most 200 of 300 old records in a minute.

**Cause.** A fetch with live records did not wait for the cold read that it had started. The result expired after 3 s, and the next fetch started it again.

**Fix.** A shard remembers the last 16,384 reads whose result expired unused. A fetch that repeats one waits for it, at most as long as a fetch without other records does.

**Test.** `ReadSessionTest.waitsForAColdReadWhoseEarlierResultExpiredUnused` fails without the fix.

This does not explain the [lagging consumer at full scale](../full-scale.md): results expire after 3 s, and that consumer was limited to one small read per two round trips. That has
[its own fix](../replay-rebuild.md#a-lagging-live-consumer), which was measured on one machine only.

**Cost.** Up to every second fetch of such a consumer delays its live records by one cold read, which is usually cached.
