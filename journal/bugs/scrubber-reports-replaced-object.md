# The scrubber reported a replaced object as missing

**Found by** an independent tester (a model) of the remote tier.

**How it showed.** Compaction replaced an object during its check. `status` then reported a missing object while `verify` passed.

**Cause.** `ObjectCheck` knew only retention as a reason for an object to disappear, and nothing withdrew the damage of a key that had left the chain.

**Fix.** Before a repair, and at each recheck of damage that any reader has reported, the key is looked up in the current chain. If it is absent, its damage is withdrawn.

**Test.** `CompactionTest.scrubberReportsNoDamageOfAnObjectThatIsReplacedDuringItsCheck` failed before the fix.

**Cost.** One lookup of a manifest page for each damaged object.

**What remains.** The key can appear in `status` between the second and the third failed read.
