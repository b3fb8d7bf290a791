# The CPU time of an idle broker

**Problem.** A broker with 3,000 replicas and no clients must use under 2% of a core. It used 1.71, 2.02 and 1.72%, on CPUs that other
programs kept busy. The command is in `measurements-0.1.0.md`.

A first run showed 13%, but was not idle: the workload's segments close after up to 300 s, and were still being uploaded.

| Share of the profile | Work | Change |
|---|---|---|
| 17% | `BrokerMonitor` visited every replica once a second | Twice in 10 s, while no partition's metadata changes and no upload lags |
| 7% | `Files.getFileStore` parsed the mount table four times a second | The file store is kept |
| 18% | The metadata client's thread, mostly its heartbeats | None: they are the failure detector |
| 10% | The two acceptors and the HTTP loop, which wake ten times a second to measure their lag | None: rarer probes would miss short stalls |

With both changes it uses 1.58, 1.44 and 1.41%. These runs overlapped in time with the first three. The changes were not measured
separately. The price is that an idle broker's gauge of damaged segments can be 9 s old.
