# MirrorMaker reverted changes after the documented cutover

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** A raised retention returned to Kafka's value, which hid 500 of 500 new records, and a group's reset was undone.

**Cause.** The steps never stopped MirrorMaker.

**Fix.** A step now stops it, or excludes the moved topic and groups.

**Test.** None of its own: the change is a step of the manual. With MirrorMaker stopped, the tester's script kept 500 of 500.

**Cost.** One more step.
