# A full stop exited with 0 although it could not flush

- **How it showed.** `cluster stop && rm -r` of the data directories could erase records that only the disks had. Only stderr and the JSON field `flushed` told of it.
- **Fix.** The command still stops the nodes and prints its result, and then exits with 1. A cluster that is already stopped still gives 0, with `flushed` false, so that clean-up scripts can repeat the command.
- **Test.** `ClusterLauncherTest.failsAStopThatCannotFlush` was an expected failure.
