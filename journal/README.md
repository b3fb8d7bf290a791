# Journal

Each file records one design decision or measurement: the problem, every option with its numbers, and what failed. It describes the code of its time;
[Architecture](../docs/architecture.md) describes the current one. [`bugs/`](bugs) has one file for each bug, with its cause, fix and test.

## Moving from Kafka

- [links](links.md): Leaders copy the source's batches with their offsets, and store no position in either direction.

## Writes and local storage

- [reads-above-the-stored-end](reads-above-the-stored-end.md): `read_uncommitted` does not wait for the bucket, and a crash of all replicas skips a margin of offsets.
- [wal-layout](wal-layout.md): One ring per shard is both the tail cache and the buffer of a WAL that its partitions share.
- [disk-bandwidth](disk-bandwidth.md): Large batches skip the WAL, and segment files are reused. **Partly superseded** by compressed-segments.
- [compressed-segments](compressed-segments.md): Segment files are compressed blocks, which the leader makes and its followers store.
- [segment-writers](segment-writers.md): Three threads write a shard's segment files, so that the followers get the leader's blocks in time.
- [blocks-footers-and-deletion-state](blocks-footers-and-deletion-state.md): Segments, tail objects, compaction and deletion share one block format and one rule for removal.
- [segment-closing](segment-closing.md): One class decides when a segment closes, with staggered limits.
- [producer-state](producer-state.md): Producer state is derived, without snapshot files.
- [batch-validation](batch-validation.md): Which compressed batches are accepted, and on which thread.
- [transactions](transactions.md): The transaction index is derived from batch headers, and the partition checks each marker.
- [restart](restart.md): What a broker reads and defers when it starts after a crash.
- [disk-pressure](disk-pressure.md): One number, the backlog's share of the disk, throttles producers.

## Replication and failures

- [replication-protocol](replication-protocol.md): Followers pull on one stream per pair of shards, with only the partitions that changed.
- [node-transport](node-transport.md): Frames between nodes are read without cumulating copies.
- [eligible-replicas](eligible-replicas.md): Who may lead after the ISR has shrunk or every replica has restarted.
- [surviving-copies](surviving-copies.md): Committed offsets, returning directories and recoveries that give up no copy. Its periodic records are **superseded** by progress-reports.
- [local-history](local-history.md): A returning follower keeps its log, and replicas serve each other in a store outage.
- [failure-detection](failure-detection.md): Brokers stay connected to every controller.
- [partial-failures](partial-failures.md): Blocked shards, unreachable replication ports and cut-off brokers.
- [serving-lease](serving-lease.md): A broker serves under a lease from the controller or from a majority of the brokers, and deletions wait for it.
- [diagnosis](diagnosis.md): Each broker names what makes its writes slow.
- [demotion](demotion.md): Probes of constant size find a slow broker.
- [stalled-followers](stalled-followers.md): A follower that the others have overtaken leaves the ISRs of a shard with one record.
- [warm-up](warm-up.md): A restarted broker joins most ISRs only after a warm-up with canary partitions.
- [replica-placement](replica-placement.md): Replicas form groups of three brokers. Its first choice, a ring, is **superseded** except outside groups.
- [leader-balancing](leader-balancing.md): One rule moves leaders for preference, demotion and load.
- [rebalancing](rebalancing.md): A greedy planner. Its place in the command and its rates are **superseded**.
- [automatic-moves](automatic-moves.md): The controller replaces lost brokers and fills new ones, by live rates.

## The remote tier

- [object-format](object-format.md): A segment object is a sequence of checksummed zstd chunks with a footer.
- [tail-objects](tail-objects.md): Each broker writes one stream of objects with the records that no segment object has yet. Its single unconfirmed key is **superseded** by pipelined-tail-stream.
- [upload-scheduler](upload-scheduler.md): On a limited store, tail objects go first and the heaviest clients are throttled. Uploading large runs only once lost.
- [pipelined-tail-stream](pipelined-tail-stream.md): Up to 16 PUTs are in flight, later objects repeat the blocks of slow ones, and a seal takes a whole window.
- [tail-index](tail-index.md): An index leaves idle partitions to two earlier objects.
- [tail-replay](tail-replay.md): After the loss of every disk, each broker reads its own stream once for all its partitions, and reports each log once.
- [catalog](catalog.md): Manifest pages hold the old entries, so no process has the whole catalog.
- [cold-reads](cold-reads.md): Read-ahead by offsets, with one memory budget and one fair queue.
- [replay-cost](replay-cost.md): Chunks are cached compressed and decoded into the response; the plan of a fetch.
- [readers](readers.md): Nodes without replicas serve history from the bucket.
- [bucket-readers](bucket-readers.md): A reader without the cluster, and the heartbeat that shows the lag of a bucket's replica.
- [standby-check](standby-check.md): An independent check of that reader, of the lag and of a takeover.
- [compaction](compaction.md): The leader compacts in the bucket, and never rewrites the replicated log.
- [scrubber](scrubber.md): Each new object is verified once, and the rest in a slow pass.
- [s3-client](s3-client.md): The synchronous SDK client, with a thread for each call. **Partly superseded** by direct-requests.
- [direct-requests](direct-requests.md): PUTs go from event loops, with the SDK's signature but without its pipeline.
- [store-outage](store-outage.md): Circuit breakers keep an outage's retries from delaying live traffic.

## Metadata and operation

- [controller-disk-guards](controller-disk-guards.md): A controller with an empty or old disk does not vote.
- [restore](restore.md): Verified snapshots, the checks before a restore, and the size of a gap. Its two snapshots for each change are **superseded** by metadata-increments.
- [standby-promotion](standby-promotion.md): A takeover corrects the image for what a replica of the bucket has, and copies what the old site could delete.
- [metadata-increments](metadata-increments.md): The bucket gets the metadata log in increments with two copies, which a new active controller continues.
- [progress-reports](progress-reports.md): The leaders' progress stays in the active controller's memory, and enters the log only where the bucket is no proof.
- [cluster-time](cluster-time.md): Ages are measured in monotonic time alone.
- [other-stores](other-stores.md): Starts and elections without listings, Google Cloud Storage, and the stores that are refused.
- [deletion-queue](deletion-queue.md): Objects enter the deletion queue when a metadata record is applied.
- [reversible-deletion](reversible-deletion.md): Undelete, holds and purges.
- [name-reuse](name-reuse.md): A topic continues above the offsets and leader epochs of the earlier topics of its name.
- [audit-log](audit-log.md): Events are in the metadata log, and older ones move to objects.
- [format-evolution](format-evolution.md): Added fields are marked, and one feature level gates all formats. Its rules for unknown fields and for raising the level are superseded by feature-levels.
- [feature-levels](feature-levels.md): Rolling upgrades: connections negotiate, one encoder obeys the level, and a node asks before it opens its directory.
- [security](security.md): Nodes share one secret; how clients log in and are authorized.
- [operator-view](operator-view.md): Status, metrics and logs, from what a trial of Kafka's tiered storage lacked.
- [launcher](launcher.md): Building and running from a checkout.

## Clients and threads

- [client-listener](client-listener.md): Connections run on the shards' event loops. **Partly superseded** by request-path, slow-clients and transactions.
- [request-path](request-path.md): Infrequent producers move to a connection loop.
- [reply-pacing](reply-pacing.md): Produce responses are paced; writes pass other requests, and offset commits are coalesced.
- [interval-polling](interval-polling.md): A busy connection loop polls at intervals, on its own half of the CPUs.
- [thread-layout](thread-layout.md): Shards get CPUs of their own. **Not in the product**, which has the layout of interval-polling.
- [thread-priorities](thread-priorities.md): The shards go first, then the tail, then segment writes and the compiler, and last cold reads.
- [slow-clients](slow-clients.md): Memory budgets belong to the process, and a slow client that makes progress finishes.
- [large-requests](large-requests.md): Expensive requests are limited by their entries, and run on background loops.
- [fetch-memory](fetch-memory.md): A response's memory is reserved before it is filled.
- [group-coordinator](group-coordinator.md): Groups change in memory at once, and responses wait for their records.
- [limits](limits.md): Limits follow the broker's memory.

## Testing

- [protocol-model](protocol-model.md): A spin model checks elections and truncation exhaustively.
- [simulator](simulator.md): A whole cluster runs on one thread from one seed.
- [simulator-exemptions](simulator-exemptions.md): What its checker excuses with `remote.ack.enable`.
- [history-check](history-check.md): An independent checker compares what real clients saw with the guarantees.
- [history-check-on-few-cores](history-check-on-few-cores.md): Why the history tests stalled in CI.
- [ci-layout](ci-layout.md): CI runs its stages concurrently, and the system tests from one queue.
- [load-generator](load-generator.md): The verifying generator, and how Kafka is tuned for the comparison.

## Measurements and reviews

- [cpu-per-record](cpu-per-record.md): The counted limit of a record, the profile beside it, and the designs for compressing once that lost.
- [expected-writes](expected-writes.md): A tail object waits for the next requests of a producer whose window limits its rate.
- [write-path-tuning](write-path-tuning.md): Twelve small changes to the write path, of which none was adopted.
- [write-path-check](write-path-check.md): An independent check of the write path, rolling upgrades and links.
- [replication-check](replication-check.md): An independent check of stalled followers, automatic moves, direct requests and cold reads.
- [write-path-measurements](write-path-measurements.md): The write path of 0.3.0 against 0.2.0 and Kafka, with every run.
- [measurements-0.2.0](measurements-0.2.0.md): The performance tables of 0.2.0, most of them without remote acknowledgements.
- [control-plane-scale](control-plane-scale.md): 150 stubs of brokers and 100,000 partitions on real controllers, and the next limits.
- [full-size](full-size.md): Where the time goes on 45 brokers with pipelined tail PUTs, beside 0.2.0.
- [full-size-0.2.0](full-size-0.2.0.md): The same for 0.2.0, on better hosts.
- [full-scale](full-scale.md): 45 brokers without remote acknowledgements. Its figures are **superseded** by full-size-0.2.0.
- [baseline](baseline.md): The first commit that ran the whole job.
- [measurements-0.1.0](measurements-0.1.0.md): Every run behind the figures of 0.1.0.
- [measurements-after-0.1.0](measurements-after-0.1.0.md): Devices, transactions, a slow broker and separate machines.
- [ingest-rates](ingest-rates.md): Ingest against 0.1.0 and Kafka. Its first section needs thread-layout, which is **not in the product**.
- [other-inputs](other-inputs.md): Loads beside the main workloads against earlier releases, repeated tail blocks at high rates, and one compression for both followers.
- [latency-targets](latency-targets.md): The 50 ms target under rebuilds and bursts.
- [bursts-and-overload](bursts-and-overload.md): Bursts, overload and a cold JVM.
- [rebuild-rate](rebuild-rate.md): The pacer tolerates jitter, and a rebuild gets stored blocks.
- [replay-rebuild](replay-rebuild.md): 500 replay jobs beside a rebuild.
- [idle-cpu](idle-cpu.md): The CPU time of an idle broker.
- [cost-of-bug-fixes](cost-of-bug-fixes.md): What the fixes of 0.2.0 cost in speed.
- [fuzzers](fuzzers.md): An hour of fuzzing.
- [fuzzers-after-fixes](fuzzers-after-fixes.md): A second hour, with more fuzzers.
- [fuzzers-of-new-formats](fuzzers-of-new-formats.md): Twenty minutes for increments, tail indexes and links.
- [last-long-runs](last-long-runs.md): Long histories, simulations and fuzzing of 0.2.0.
- [contradicting-documents](contradicting-documents.md): Contradictions in the documents, and which of them were bugs.
