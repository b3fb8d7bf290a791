# A repeated purge reported success while the bucket had the segments

**Found by** an independent tester (a model) of the operator's tools: the first purge timed out on store errors, and the second printed "Purged" with 33 segments left.

**Cause.** The first had removed the topic from the metadata, so the second saw only the new topic of that name.

**Fix.** A purge waits for the queued deletions of every removed topic, since their names are gone. If no topic has the name, the error says whether such deletions are queued.

**Test.** `UndeleteTest.confirmsNoRepeatedPurgeWhileTheBucketHasTheSegments`. **Cost.** The command also waits for the objects of other purged topics.
