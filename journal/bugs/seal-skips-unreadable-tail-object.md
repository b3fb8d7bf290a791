# Corrupt responses made the controller delete an intact tail object

**Found by** an independent tester (a model) of the remote tier.

**How it showed.** The store corrupted responses for 20 s while all broker disks were lost. One of 8 remotely acknowledged records was lost, and its intact
object was deleted.

**Cause.** `TailSealer` took six equal failures for proof of damage, and recorded the extents of the previous object for good. `AbortedUploadSearch` likewise
took an uncommitted segment for absent.

**Fix.** Neither gives up a listed object. The stream stays unsealed and is read again, and `status` and `partition recover` name the key. It is sealed without
the index only when segments have everything that any partition had committed before the seal. The operator gives the records up by moving the object out of the
bucket, which also keeps the copy. For the same fault during the replay, see [the recovery that stops](recovery-loses-more-than-announced.md).

**Test.** `SimulatedTailTest.keepsTheLastObjectWhoseIndexIsUnreadableDuringTheSealing` failed before the fix.
`deletesAnUnreadableLastObjectOnlyAfterItsRecordsAreUploaded` shows that a healthy cluster needs no operator.

**Cost.** While the index of a stream's last object is really damaged and the stream is not redundant, recoveries and the elections that need the seal wait for
the operator.
