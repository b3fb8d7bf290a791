# Switching `remote.ack.enable` off lost records that were acknowledged with it

**Found by** an independent tester (a model) of remote acknowledgement.

**How it showed.** Records were acknowledged without a quorum. Every disk then returned with older contents during a store outage, and the operator switched
the setting off. Three acknowledged records vanished without a gap, and their offsets were used again.

**Cause.** An election from log reports read the current setting to decide whether it needs the sealed tail. `UploadSkipper` had the same mistake: after the switch it could
make the tail objects of `__consumer_offsets` redundant, with the transaction decisions in them.

**Fix.** Switching the setting off marks every unsealed stream with `requiresSeal`, and retires it. While such a stream exists, both decisions are those of a topic with the setting.
With a working store the brokers replace the streams within seconds. The mark names no topic, so that its size does not depend on the number of topics that are switched.

**Test.** `LostTailIssuesTest.keepsARemotelyAcknowledgedRecordAfterTheSettingIsSwitchedOff` fails without the fix. `electsWithoutTheStoreOnceTheStreamsFromBeforeASwitchOffAreSealed` shows that the mark ends.
The change of `UploadSkipper` has no test of its own.

**Cost.** Each switch closes the open segments of all partitions once. After a switch during an outage, a partition of any topic whose replicas all restart waits for the store.
