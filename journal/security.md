# Authentication and authorization

## Problem

Five kinds of port need authentication, a production node should have about five settings, and the produce path must not pay
for a feature that is off.

## Between nodes

| Option | Cost |
|---|---|
| Mutual TLS | An authority, host names and a list of node subjects on each node; no authentication without encryption; an expired certificate stops replication; a client certificate of the same authority must not pass as a node |
| SCRAM users in the metadata | Controllers would need the metadata before they can replicate it |
| One shared secret, proved with HMAC | One setting. Nodes cannot be told apart, and a leak needs a rotation |

The third was built; the others were not, so there are no numbers. With TLS the proof covers the server's certificate, as in the
`tls-server-end-point` channel binding, so the connecting side needs no trust store. The same secret gives a built-in super user,
which solves the first administrator, the local launcher's probes and a lost password without a format-time option.

The 12-byte handshake stays in plaintext, and its magic number names the mode. The channel then moves to its shard before TLS starts,
and a mismatch of settings gets a message instead of a TLS error.

## On the client port

- TLS is a handler in front of the frame reader, which then gives up reading straight into its own buffers. Without TLS the pipeline is unchanged.
- An `SslHandler` keeps reading until it has a whole record, even with reading turned off. A connection that is moving to another shard
  therefore only buffers its input until it is registered again.
- Authentication is one check in the dispatcher, before parsing. Authorization cannot be, because a response has an error for each topic or
  group. The rule table marks such request types and refuses those that it does not list; a test builds every advertised request from its schema.
- Permissions are computed from the sorted ACL set without an index, which would be rebuilt on every change, and are cached per connection
  and topic. A produce request costs one hash lookup per partition.
- A login first waits for a read barrier. Clients treat a failed login as fatal, so it has to see a user that was just created through
  another broker, and waiting only for unknown users would reveal who exists.
- SaslHandshake version 0 was first left out. kafka-python 2.0 and Sarama 1.22 know no other.
- SCRAM first used the server class of kafka-clients. kcat 1.7.1 could not log in: librdkafka before 2.6.1 sends its own nonce twice, and
  that class requires an exact match. The client's proof covers the doubled nonce, so the message cannot be corrected on the way in.
  `ScramExchange` therefore parses the two messages itself, and keeps the library's hashing.
- `--node-config` first trusted the node's own certificate chain, to save a setting. Every test passed, because all nodes of a test cluster shared one
  certificate. With one for each machine, as the manual prescribes, `status` reported the other brokers as down. Hence `tls.ca.file`.
- InitProducerId needs a Write binding on any topic. That was a scan of all ACLs for each producer, which is quadratic with one user for each
  truck, so it is the one lookup with an index.
- At the limit of unauthenticated connections, closing the oldest keeps silent clients from locking others out. Doing that at any age could keep
  a reconnecting fleet from finishing any login, so a connection gets 2 s first.

The verifiers in the bucket's snapshots are not encrypted. A key from the cluster secret would make a restore depend on the secret of the
snapshot's time, and a reader of the bucket has the records anyway.

## Cost without TLS

A plaintext Produce request gains a few branches and no allocation. The commit 54560e8 was compared with its parent on the fleet workload
at 30,000 records/s, for 20 s after 45 s of warm-up, the parent first each time:

| Pair | Broker CPU-s/GB, before and after | Shard thread cores | p99 ms | Cores that other programs used |
|---|---|---|---|---|
| 1 | 88.1, 94.4 | 2.10, 2.19 | 17, 39 | 6 |
| 2 | 89.2, 92.8 | 2.14, 2.16 | 60, 29 | 15 |

Both pairs show more CPU time, by 4 to 7% in all and 1 to 4% on the shards. The added code cannot explain 3 to 6 microseconds per request,
but two pairs in one order on a busy machine do not exclude it either. A third pair was not run.

## What the fuzzers found

| Input | Effect | Found after |
|---|---|---|
| A log reset with a damaged producer snapshot | The follower stopped | 1 seed |
| A truncation inside a batch | The follower stopped | 1,158 seeds |
| A range of batches larger than the tail cache | The follower stopped | 3,629 seeds |
| An empty fragment in the offsets topic | An unchecked exception | 474 seeds |
| A SCRAM user name of 2,028 characters | A stack overflow on the shard, before any login, in the regular expression of Kafka's parser | A boundary test |
| A metadata snapshot with a duplicate key | An exception that the decoder does not declare | 2,407 seeds |
| A segment footer that claims a block of up to 256 MiB | That much was allocated before the block was looked at | The first run under a memory cap |

The replication parser had checked every length. Its faults were values that passed and then broke a precondition of the storage, so that
fuzzer mutates the frames of a running simulated cluster instead of calling a decoder.

The storage damage test failed at seed 418,934 because it allowed only one lost batch. That seed corrupts both of the last two frames, which
no reader can tell from a torn write. The test now requires that the frame of each lost batch was itself corrupted.

The SASL fuzzer at first used credentials with one iteration, which Kafka's SCRAM server refuses. It passed without ever reaching the
second message; the test with the right password showed that.

## Users that are created again

A session checked only that its user name still existed, so an idle connection outlived a deletion that was followed by a creation.
Comparing the credential would also end every connection at a password change, which a rotation must not do. The controller therefore
stores a random `userId` with a user's first credential, and a session keeps the id of its login. Counting deletions in a broker's
memory was rejected, because a broker that catches up from a snapshot never applies them.
