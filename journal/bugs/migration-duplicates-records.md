# The migration duplicated records when a broker restarted

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** 3 of 62,588 records were copied twice across six restarts.

**Cause.** Connect turns idempotence off, and the documented settings did not turn it on.

**Fix.** They do now.

**Test.** `MirrorMakerTest` requires an idempotent producer on the copied partition, since a duplicate needs an exact moment. It fails without the setting.

**Cost.** None measured.
