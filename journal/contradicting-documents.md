# Where the documents contradicted each other

**Found by** a reviewer (a model) who listed the promises of commit 5e2e89d8. Each pair was compared with the code. A **bug** is a promise that the code does not keep: it stays
in the documents, and has a known issue and a test that is expected to fail. A **slip** is a sentence that omitted a deliberate condition.

| The stronger statement | Outcome |
|---|---|
| No offset is used twice, and a leader has every committed record | Bug, with old disks or after a `restore`. Tests in `LostTailIssuesTest`, `RestoreIssuesTest` and `WitnessedReadTest`. `disasters.md` now points to the known issues |
| The recovery point is always 2 s, or one second | Slip. Uploads need the store, and a new stream the controllers. The default no longer has a recovery point; the loss without `remote.ack.enable` is a known issue (`IncompleteBucketIssuesTest`) |
| No setting turns a guarantee off, and a deletion can be undone for a day | Slip. `deletion.delay.ms` sets that time, and the unchanged retention still applies. `guarantees.md` names both, and the three weakening settings |
| New leaders within 2 s | Bug, while most brokers are slow, during a large metadata change (`AvailabilityIssuesTest`) and under a slowly applying controller (`MemberRecoveryTest`). The 3.9 s at full scale were a pause of delivery, which includes the clients' retries; the election was not timed |
| A store outage does not affect groups | Slip. An election after the restart of all replicas seals the tail streams, and a load after a recovery reads objects. Both are needed to lose no commit |
| Reads wait only for records on no replica's disk | Slip for compacted offsets (`ReplicaReader.isCompacted`) and readers, which exist only in the bucket. Bug for a search by time (`AvailabilityIssuesTest`) and for `read_committed` below a gap (`RemoteReadIssuesTest`) |
| A restore is refused while the cluster runs | Bug. [Running brokers](bugs/restore-misses-running-brokers.md) and [paused controllers](bugs/restore-misses-paused-controllers.md) are now detected; paused brokers are not (`RecoveryCommandIssuesTest`) |
| Deletions and changes of ACLs apply at once | Slip for readers, whose lease is 8 s. Bug for brokers that are cut off (`StaleMetadataIssuesTest`, `PartialFailureIssuesTest`) |
| A connection that moves bytes is never closed | Slip. The handshake and the login have timeouts, and [trickled frames](bugs/trickled-frames-block-uploads.md) are closed on purpose |
| No transaction outlives its timeout | Slip. A new coordinator adds `CLUSTER_TIME_LAG_MS`, 10 s, so that a stale cluster time shortens no timeout. The 30 s are the history check's tolerance |
| `quarantine/` stays until an operator deletes it | Slip. `QuarantineReclaimer` deletes it for space, once it cannot hold a last copy |
| A broker can always start with an empty directory | Slip, and a dangerous one: `brokers.md` now requires the consent of `status` |
| Every other operator command needs Alter | Slip. `AccessRules` requires Describe and DescribeConfigs for `audit`, which now has its own row |
| `status` fails without writable snapshots | Slip, corrected earlier: it reports `healthy=false` and exits with 0 |
| Every acknowledgement is synced on all in-sync replicas | Slip, corrected earlier: the README says it of `acks=all`, which the benchmarks use |
| Producer state has a quarter of the heap, or 3/16 | Both hold, as `limits.md` already says: the tables get three quarters of that share (`ShardProducers`) |
| The archive is 0.1.0 | Corrected earlier: the version is 0.2.0 |
