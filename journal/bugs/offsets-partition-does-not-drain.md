# An offsets partition on full disks might not drain

- **Found by** the developers, by reading; it was never shown on a cluster.
- **Cause.** The request that supersedes the records before a checkpoint was sent once, and full disks prevent the next checkpoint, which would repeat it.
- **Fix.** An earlier one; see [group-coordinator.md](../group-coordinator.md). The request is retried, and sent again after a load.
- **Test.** `CommittedOffsetTest.supersedesRecordsAfterControllerOutageWithoutFurtherWrites`, with and without a failover. It uses a fake broker; no test fills real disks for this case.
