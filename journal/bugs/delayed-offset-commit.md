# A retransmitted OffsetCommit overwrote a later one

**Found by** an independent tester (a model) who followed up suspected bugs.

**How it showed.** All packets between clients and brokers were dropped for 33 s during `commitSync(10)`. The client repeated the commit
on a new connection, and committed 20. At 65 s the group was back at 10, with `assign()` and with both group protocols.

**Cause.** The kernel keeps retransmitting the data of a socket that the client has closed. OffsetCommit has no sequence number, and the
coordinator had no order between connections.

**Fix.** `CommitConnections` orders one sender's commits by the accept times of their connections, and the broker closes the connection
of a commit that is older than the previous one.

- A sender is a member id. Outside the membership it is a client id and a partition, because unrelated clients share default client ids.
- The order is not stored. A new coordinator, which may be the same broker again after the outage, refuses for its loaded groups every
  connection that precedes the load. An eviction from the bounded table raises such a minimum too.
- Entries last 15 minutes; a connection without a byte is closed after 10.
- A reader forwards the client's accept time relative to the start of its own connection to the broker, so a delay between the nodes
  does not change it. It closes the client's connection when it gives up on a commit, so that the retry is newer.

**Rejected.** Answering with a retriable error: `commitAsync` pipelines commits, so the next request of the abandoned connection would
look like the retry. Waiting for the FIN behind the request: it can be lost or delayed too.

**Test.** `DelayedRequestTest`, on a broker and through a reader, and `ConnectionOrderTest` for a load and an eviction.

**Cost.** A live client whose connection is older reconnects once, and `commitAsync` reports a retriable failure. That happens after a
change of coordinator, and repeatedly if two clients outside the membership commit the same partition under one client id. The table takes
up to an eighth of the memory for groups. The forwarded request has version 2.

**What remains.** Accept order equals connect order only for a client that has had a response on its connection; the stock clients
start with ApiVersions, unless that is turned off. Between two readers, or a reader and a broker, the order is exact only to the duration
of their connection set-up and their clock drift.
