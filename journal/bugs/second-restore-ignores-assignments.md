# A second restore ignored the brokers' assignments

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A topic was created and a partition moved during a store outage. After two restores without a broker's start between them, the topic was absent, and the partition
had lost 100 of 200 records and reused their offsets.

**Cause.** `RestoreState` held one position, that of the latest snapshot. Every `assignments` file of an earlier generation counted as contained in it.

**Fix.** The state keeps the adopted index of each generation. That alone would let an old file undo a move of the generation in between, because a restore marks every partition as
not yet elected. So each such partition carries the origin of its replicas (`AssignmentOrigin`), in the image and in the files, and the later origin wins in any start order. A topic that a later
generation removed stays removed.

**Tests.** `SurvivingCopiesTest.secondRestoreAdoptsTheAssignmentsOfTheFirstGeneration` and `assignmentsOfTheFirstGenerationUndoNothingOfTheSecond` fail without the fix. The tester's script loses nothing.

**Cost.** Added fields in the metadata and in `assignments`: one entry for each partition that has had no election since a restore.
