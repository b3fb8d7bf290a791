# On a slow store, no segment is committed for minutes

- **Found by** a rerun of the script of [an earlier bug](slow-store-stops-uploads.md). Open.
- **How it shows.** With a backlog of 153 MB and a store of 1 MB/s, the first segments are complete after about 190 s. The script allows 150 s for 15 MB.
- **Cause.** Three brokers have 12 PUTs of 8 MB in flight, which share the rate equally. All time out after 47 s, once. With the extended timeout they then need 100 s, and end together.
  The other 45 s probably go to the abandoned attempts' bytes in the socket buffers, which the store still receives; that was not measured.
- **Not built.** Fewer concurrent uploads after a timeout would end the first one sooner, but the backlog no sooner. One hanging PUT would then block the others for its extended timeout, and a store that limits each connection would lose throughput.
  A longer first timeout would delay the retry of every hanging PUT.
- **Test.** `SlowStoreTest.commitsAThirdOfTheBacklogWhileTheStoreTakesHalfOfIt` is expected to fail.
