# After a restore, a recovery deleted the intact local copies of a damaged segment

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The controllers and one of three broker disks were lost, and a segment that the snapshot lacked had one damaged byte, which `restore` reported.
`partition recover` then reset the logs of the two brokers that had it intact. Its 100 records were neither served nor exported.

**Cause.** `restore` printed the damage, but committed the segment like an intact one and recorded nothing. So the brokers took their copies for redundant.

**Fix.** A damaged segment stays detached with its successors, as one with an unreadable footer does, and its offsets become `damagedRanges`. A leader or a
recovery uploads it again, which clears the range. If the uploader has no copy, the segment joins the chain with its range, so other replicas retain theirs and
putting the object back still repairs it. The chain no longer shows that these offsets were committed, so elections and recoveries also compare the logs with
the detached segments.

Recording only the range was rejected: the copies would have reached `retained/`, but no consumer would have got past the segment. A placeholder was rejected because a
recovery without a copy would have made it a gap.

**Test.** `DamagedSegmentRestoreTest.recoversTheRecordsFromASurvivingDisk` failed before the fix. The tester's script now reads 200 of 200 records.
`electsNoOldDiskThatLacksTheSegment` fails without the comparison in elections; the one in recoveries has no test of its own.

**Cost.** The successors of the damaged segment are uploaded again, and are unreadable until then. The replaced objects stay in the bucket [until their offsets are removed](purge-leaves-replaced-objects.md).
