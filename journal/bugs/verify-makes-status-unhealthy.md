# `verify` made `status` report missing objects on an intact cluster

**Found by** an independent tester (a model) of the fixes.

**How it showed.** Under writes, `verify` exited with 0. `status` then named missing tail objects, and was not healthy.

**Cause.** An object was deleted between the metadata that named it and its GET. `verify` dropped the finding, but the read had recorded it in `StoreHealth` for an hour.

**Fix.** `StoreHealth` lists no tail object, and `verify` withdraws the findings of segments that newer metadata does not confirm.

**Test.** Both tests of `ObsoleteDamageTest` failed before the fix.

**Cost.** A damaged tail object appears in `verify` and in a recovery, but no longer in `status`.
