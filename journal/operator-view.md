# What an operator sees

## Problem

A trial of Apache Kafka 4.4.0's tiered storage, as a new user, gave the failures below. Each became a requirement.

| In Kafka | In Tierlog | Test |
|---|---|---|
| No store plug-in; 21 broker settings and 4 for each topic | S3 is built in; five required settings, and none for a topic | `CheckoutTest` |
| A changed byte in a remote segment is served; a truncated segment is skipped | The consumer waits at that offset, `status` names the object, and the scrubber repairs it from a local copy | `DiskLossTest`, `ScrubberSystemTest` |
| No tool verifies remote history | `verify` | `VerifyTest` |
| A store outage looks healthy, and cold fetches fail with an unknown error | `status` and an alert show it; cold fetches are delayed | `OperatorCommandsTest`, `PrometheusTest`, `VisibilityScenariosTest` |
| Upload lag has no age, there is no time to a full disk, and producers are not throttled | All three exist | `OperatorCommandsTest`, `DiskPressureScenariosTest` |
| No tool names the object of an offset; a segment is five objects | `locate`; one object | `OperatorCommandsTest` |
| Replays slow live consumers, and fail when a queue is full | See [cold-reads.md](cold-reads.md) | |
| Remote segments overlap after a broker loss | The controller refuses an overlap | `UploaderChangeScenariosTest` |
| Failover takes 10.8 s, and a rebuilt broker leads nothing for up to 300 s | See [failure-detection.md](failure-detection.md); leadership returns after 10 s | `FailureDetectionTest` |
| Moving partitions needs a JSON file, and shows no progress in bytes | See [replica-placement.md](replica-placement.md) | |

## Wrong guesses

- **The backlog's growth rate predicts a full disk.** On a healthy broker the backlog grows until segments close, so the estimate was
  finite without any fault. It is now shown only once uploads lag by 10 s or the disk is under pressure.
- **A reachable quorum is a healthy quorum.** With one of three controllers down, `status` said "healthy", although the vote gate makes
  the restart of a second one an outage. It now lists each controller, from the connections that every broker keeps to them.
- **A broker that does not answer is down.** In a trial installation with one certificate for each node, `status` told the operator to
  restart two healthy brokers whose certificates the client did not trust. It now prints the client's error.

## Metrics without the Prometheus client

`Metrics` and `Histogram` are part of `NodeEnvironment`, so the protocol logic uses them inside the simulator, where time, threads and
settings come only from the environment. The Prometheus Java client (`prometheus-metrics-core` 1.10.0, from reading its source; it was
not tried or measured) does not keep to that: each builder loads process-wide properties, counters and histograms read the wall clock
when they are created, and exemplars and native histogram resets use a static scheduler thread. Each shard also registers its own
counter or gauge under a shared name, `Metrics` sums them, and tests read the sums by name.

So `Metrics` would stay with the library, which could replace only `PrometheusFormat` (about 70 lines), through an adapter that converts
the same values into its snapshots. The price of this choice: a label is part of the metric's name and is not escaped, so a label value
must be a constant, never a user's text. `PrometheusTest` has a real Prometheus scrape the output.

## Log rotation

Logback's rolling policies rename the file. A local node's stderr is open on the same `node.log`, so after a rename the JVM's fatal
errors would go to an archive, and later to a deleted file. A second file for stderr would split the evidence of a failed start. So the
file is copied and truncated, on the thread that logs, once for each 10 MiB.
