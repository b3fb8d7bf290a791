# The migration reported no lag with 5 of 2,000 records copied

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** One record of 1.5 MB ended MirrorMaker's task, and the documented cutover check passed.

**Cause.** The documented settings kept the producer's limit of 1 MB. Group positions are translated to the end of what has been copied, so their lag cannot show an incomplete copy.

**Fix.** The settings allow the largest batch that Tierlog accepts. The cutover step also checks for a failed task and compares each partition's last record.

**Test.** `MirrorMakerTest` uses the settings of the manual, and now has such records. It fails with the earlier settings.

**Cost.** None.
