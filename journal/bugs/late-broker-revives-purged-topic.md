# A broker that started late after a restore revived a purged topic

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After the restore and a purge, the third broker started. The topic existed again, and a recovery served its 100 records.

**Cause.** Adoption created each topic that the image lacked.

**Fix.** It skips the topics that the restored image has had. Those are removed only after `enable-deletion`.

**Test.** `SurvivingCopiesTest.lateBrokerDoesNotReviveAPurgedTopic` fails without the fix.

**Cost.** None.
