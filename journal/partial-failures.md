# Partial failures of a broker

**Problem.** A heartbeat proves only that one thread runs and one outgoing connection works. In 0.1.0 a broker with a blocked shard stayed
leader. One with an unreachable replication port resigned, was preferred again 10 s later, and stalled its partitions without end. Consumers
stayed for minutes with a broker that was cut off. The options below were compared by reasoning and on the simulator, not by benchmarks.

## Blocked shard

The metadata client's loop queues a task on each serving loop, and the heartbeat carries how long the oldest has waited, in ticks.

- **Stopping the heartbeat** would add the 1 s timeout to the threshold, leaving too little of the 2 s for a threshold above ordinary load.
- **Resigning only that shard's partitions** leaves the clients whose connections the shard serves, for partitions of every shard.
- **Fencing unconditionally** fences all brokers when one large metadata change or one overload delays them all. So the controller decides:
  it fences at 1.2 s only if most other brokers are below 0.6 s.

Three brokers with one processor each, on a shared machine at load 60, ran `bulk` (p99 3.2 s) and `fleet` at twice their capacity (p99 17 s),
once each, and no loop waited 1.2 s. Creating 29,000 partitions then fenced the broker that finished last: the majority rule does not cover
that one. So each 1,000 changed partitions of an image exempt one tick, up to 10 s, [from when the loop reaches it](bugs/blocked-shard-keeps-leadership.md).

## Unreachable replication port

Every broker probes every other active one each second, on a connection that it replaces every 30 s.

- **Reports from follower streams alone** end when the broker leads nothing, so leadership would return and stall again.
- **A new connection for each probe** costs 44 TLS handshakes a second on each of 45 brokers.
- **A flag on the broker** cannot express the loss of one link. Reports stay pairs in the controller's memory, and each election counts the
  replicas of that partition that cannot reach a candidate. With one lost link the third replica is preferred.
- A leader is replaced only if no replica reaches it. Otherwise one broker with a broken outgoing route would attract every leadership.
- An idle leader has no stalled commit, so it never resigns. It shrinks the ISR to itself, and the controller must elect an eligible replica.

## Cut-off broker

A broker cannot tell being cut off from everything else being down, and without a quorum an intact ISR must keep serving. So the rule is
per replica, and loses nothing in either case: 5 s after the session ends, a replica that does not reach its ISR refuses what it could not
serve anyway, which is writes, confirmations and reads at the end of its log.

- **An error alone moves no client.** Clients request metadata on a connection that they already have, and the stale image names the same leader.
- **Closing on every Metadata request** would lock clients out of intact partitions when the controllers and one broker are down. It is done
  only if another broker reports a session. Otherwise half of these requests, chosen at random, close their connection.
- **"No peer answers"** as the test misses a rack that is cut off as a whole.
- `/ready` stays 200 while other brokers answer and none has a session, because a load balancer would otherwise drop every broker.

## Latest offset below the minimum ISR

A leader has every committed record, so its predecessors committed at most up to the start of its epoch. If its high watermark has reached
that offset, and a read barrier shows the same epoch, the high watermark is the latest offset. The start of the epoch is a weaker
condition than the log end, and still holds after `acks=1` writes. In the remaining case the commands take the high watermark from a Fetch.
