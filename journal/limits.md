# Limits at two memory sizes

**Problem.** Most limits had a test on one side, with scaled values, or with 1 GiB only. Several were constants although they bound memory.

## What the tests found

| Finding | Change | Rejected |
|---|---|---|
| An empty replica takes 5.1 KB of heap (a histogram of 30,000), so the partition limit took 40% of a 1 GiB broker's heap, outside every share | A broker registers its heap, and the controller derives the limit from the smallest one | A limit on each broker's replicas: every reassignment, drain and recovery would have to respect it |
| By calculation, 200,000 bindings with the longest names take 460 MB on each broker, and credentials and quotas as much again | One limit on their estimated bytes | One budget with the partitions: a Deny would be refused because of topics |
| Fetch sessions could hold 500,000 partitions on each event loop: by calculation 128 MB for each of up to 16 loops. Running fetches had no limit | One count for the broker, from half of the connections' share. Beyond it a wide fetch gets the empty, throttled response of KIP-219 | Queuing the fetch, which would hold its parsed request |
| Input that a connection reads without a reservation could reach 1 GiB with TLS | Each open connection takes it from the pool for whole frames, and together they take at most half of the frames' memory. The TLS limit fell from 49,152 to 11,946 | A fixed share: 1,333 connections need 27 MiB, so most of it would be idle. Making small requests wait |
| A burst of CreateAcls got `KAFKA_STORAGE_ERROR` with a healthy store: after a small audit object, the next waited 30 s, in which 32 MiB of events accumulated | A full object does not wait | |
| The manual said that a long SASL message closes the connection, and that the offsets topic does not count | The manual | |

## Where each limit is tested

`DocumentedLimitsTest` runs one broker with 1 GiB and with 4 GiB, tries each value and the next, kills all nodes, and tries both again. It covers
partitions, every size and count of a request, the limits of groups and transactional ids, name lengths, and the filters of DeleteAcls. While partitions and groups are full, it fills fetch sessions,
frames, unwritten responses and connections, before the crash only. It also fills access control: 65,497 bindings with 4 GiB.

| Limit | Test | Both sizes | Restart |
|---|---|---|---|
| Replicas; entries of access control | `MetadataLimitsTest` | Yes | Snapshot |
| Producer state of a broker | `ProducerTableTest`; `ProduceLimitsTest` with 1 GiB | Yes | Yes |
| Producer ids in a partition | `ProducerTableTest` | No dependence | Snapshot |
| Members of a group | `ConsumerProtocolTest` | Yes | Failover |
| Queued deletions | `RestoredChainTest` | No dependence | No |
| Waiting background frames | `BackgroundRequestsTest` | Yes | No state |
| Connections with TLS | `ListenerConfigTest` checks the value, and `KafkaListenerTest` the refusal | Yes | No state |
| Frame between nodes; `timeout_ms` | `NodeTransportTest`; `RequestDeadlineTest`, `LargeRequestTest` | No dependence | No state |
| Inline validation | `ValidationSchedulerTest`, `ProduceLimitsTest` | No dependence | No state |
| Logins, idle time, requests and responses of one connection, other Produce requests; the HTTP port | `KafkaListenerTest`, `PendingLoginsTest`; `HttpServerTest`. All with scaled values | No | No state |
| Further offsets and members of a full coordinator | `CommittedOffsetTest`, `ConsumerProtocolTest` with scaled values; `CoordinatorCapacityTest` with 1 GiB | No | Yes |
| Descriptors | `ProcessLimitsTest`, `ProcessBudgetTest` | Values only | No state |

`DocumentedLimitsTest` took 197 s on 32 CPUs with a load average of about 110, and its slowest refusal 4.2 s. There, a blocked shard lost its leadership after 1.33, 1.36 and 1.50 s
(`PartialFailureTest`), and the 2,000 consumers of `ConsumerFanOutTest`, which has 1 GiB, also passed once on a broker with the default memory and JVM options.

The timeouts of TLS handshakes, logins, node handshakes and HTTP requests elapse in `DocumentedLimitsTest`, with both sizes. No test waits for the 5 min of a fetch, whose value `FetchHandlerTest` checks, or for the 10 idle minutes. No test fills all shares of the heap at once; together they leave the collector 4%, without the queues of background requests.
