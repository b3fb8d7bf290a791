# The client listener

## Problem

Most Produce requests carry one record, from thousands of connections. A Netty server that only answers costs 19 µs per
request and parsing costs 0.6 µs (earlier measurements), so system calls and thread hand-offs decide the rate. The same
listener must take 1 MiB frames without copying them, and must not let one client hold memory that others need.

## Decisions

No alternative below was built, so none has a measured gain of its own.

- **Connections run on the shards' event loops**, and move to the shard that they write to after two consecutive requests.
  The required count grows eightfold with each move, because a sticky partitioner would otherwise move its connection back
  and forth. A busy connection is never idle, so a pending move holds new requests back until those in flight have finished.
  Infrequent writers now move to the shard's [connection loop](request-path.md) instead.
- **One read buffer per shard.** Complete frames are slices of it, and it restarts at index 0 when no slice is in use.
  Netty's frame decoder was rejected because it cumulates by copying, and a buffer per connection because of 60,000 idle ones.
- **An incomplete frame gets a private buffer that the socket is read into.** Allocating the announced size would let six
  bytes reserve 64 MiB. The buffer is at most 16 times the bytes received or twice the previous frame, so a bulk producer gets
  the exact size at once. It has 256 spare bytes: a read that does not fill its buffer tells Netty not to read again.
- Large frames now reserve their memory as [slow-clients.md](slow-clients.md) describes, which also replaces the eviction rule.
- **The request budget gates reading, not starting.** A frame that is already in memory always starts, since waiting would
  free nothing and could deadlock. Only Produce requests in flight are charged, because a fetch waits as long as its client likes.
- **Produce has a hand-written codec.** The generated classes allocate 1.7 KB per request and do not expose the position
  of the records. System tests check every version against the generated classes. Everything else uses them.
- **A fetch session belongs to its connection.** Kafka's shared cache needs eviction and locks; clients start a new session
  after a disconnection anyway.
- **Metadata is cached per topic, encoded.** A cache per image would be dropped by every time tick and segment commit. An
  entry is checked by comparing the identity of its partition states.
- **Transactions are refused with `CLUSTER_AUTHORIZATION_FAILED`.** The Java producer's source drops the message of
  `TRANSACTIONAL_ID_AUTHORIZATION_FAILED`. With the chosen code, the Java producer and librdkafka both stop and print the message.

## Measurements

One run each, brokers pinned to 2 cores, on a 32-core machine with a load average above 40.

- `strace -c` on a shard for 3 s of the fleet workload at 20,000 records/s: 10,982 `recvfrom` calls, none of which failed with
  `EAGAIN`, and 10,521 `sendto` and `writev` calls. Tracing slowed the shard, so these counts show no rate.
- Four rounds of 15,000 new connections to one broker, each sending ApiVersions, Metadata for 3,000 partitions (150 KB) and
  InitProducerId: 145 to 152 µs of shard and acceptor CPU per connection.

## Faults found

- Fuzzing: the library's error response for a Fetch below version 13 contains its own empty record type, which the response
  writer did not accept, so every session error closed the connection.
- Fuzzing: a 32,767-byte name with invalid UTF-8 grows when it is decoded, and no longer fits the response that repeats it.
- The first eviction rule spared every connection with a request in flight. A client could queue a large frame behind a long
  fetch and keep that memory.
- A producer with `acks=0` may disconnect while its requests wait for the in-flight limit. They must still be started.
