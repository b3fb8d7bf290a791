# `consume --follow --from TIME` could fail at an open transaction

**Found by** an independent tester (a model) of the fixes, from the code; it was not run.

**Cause and fix.** The search for the first record at a time applied the progress timeout also with `--follow`. It no longer does. There is no test of its own.
